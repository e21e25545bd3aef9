# In format 6, a list named survivors with no warning

**Found by** the second tester of the fixes to lists. 0.8.0 has it too.

**How it showed.** With voters at two sites, the second site was made replicas during a cut, and later promoted. A server that was removed, or had dropped its kept log, listed about 280 surviving writes, with no warning. Format 7 is right.

**Cause.** `parting_from` asked whether there were keepers in the server's latest membership, and not in that at the parting. So it called the parting exact.

**Fix.** A parting is not exact if the members have changed since. The list then warns.

**Open.** It still names them. Format 6 has no note of the last calls, and its changes name no call, so only the two logs can tell, and here one is gone or closed to a removed server. Matching by value would pass over a second, equal dose. Confirming the upgrade ends this.

**Test.** `LastCopy.AServerThatHasDroppedItsLogListsNoSurvivorBeforeAnUpgradeIsConfirmed` demands the warning, and expects the survivor.

**Cost.** None.
