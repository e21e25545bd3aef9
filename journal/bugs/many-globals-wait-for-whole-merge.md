# A commit in many globals waited for a whole merge, and stopped others

**Found by** the tester of the fixes to conflicts. [The fix for such commits](sets-in-many-globals-stall.md) brought it.

**How it showed.** A transaction set one node in a running merge's source, and 5,000 in 70 other globals. It took 12 to 16 s, and unrelated large merges waited as long.

**Cause.** It made way, and queued, as one merge into the whole tree.

**Fix.** It makes way for each global by itself, and joins them only afterwards.

**Tests.** `CommitInParts.InManyGlobalsWaitsOnlyForThePartOfAMergeThatItSets`.

**Cost.** None.
