# In format 6, a list named survivors with no warning

**Found by** the second tester of the fixes to lists. 0.8.0 has it too.

**How it showed.** With voters at two sites, the second site was made replicas during a cut, and later promoted. A server that was removed, or had dropped its kept log, listed about 280 surviving writes, with no warning. Format 7 is right.

**Cause.** `parting_from` asked whether there were keepers in the server's latest membership, and not in that at the parting. So it called the parting exact.

**Fix.** A parting is not exact if the members have changed since. The list then warns.

It still named them, since format 6 has no note of the last calls. [An epoch now begins at a committed entry](../committed-epochs.md), in any format, so there are no such survivors.
