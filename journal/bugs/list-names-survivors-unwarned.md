# In format 6, a list can name survivors with no warning

**Open.** **Found by** the second tester of the fixes to lists. 0.8.0 has it too.

**How it showed.** With voters at two sites, the second site was made replicas during a cut, and later promoted. A server that was removed, or had dropped its kept log, listed about 280 surviving writes, with no warning. Format 7 is right.

**Cause,** by reading. `parting_from` asks whether there were keepers in the server's latest membership, and not in that at the parting. So it calls the parting exact.

**Fix and test.** None yet.
