# Commits in many globals starved an unrelated merge

**Found by** a tester of sites. [The fix for such commits](sets-in-many-globals-stall.md) brought it.

**How it showed.** A large merge whose keys had to be checked took over 45 s, and not 8, beside commits in 70 other globals.

**Cause.** Each counted as writing the whole tree, and so restarted every check.

**Fix.** Only the globals that it sets restart a check.

**Tests.** `MergeQueue.NorDoesACommitInManyOtherGlobals`.

**Cost.** None.
