# A large transaction of kills starved behind large transactions of sets

**Found by** the tester of [K19's fix](k19-large-transaction-stops-writes.md), which caused it.

**How it showed.** 6,000 kills didn't commit in 35 s while four sessions committed many sets of other nodes in those globals.

**Cause.** A purge waits for the merges around its kills, and a commit in parts began its merges whoever was waiting.

**Fix.** Such a commit waits for one with a purge in its way that was put off before it.

**Tests.** `CommitInParts.OfKillsIsNotStarvedByCommitsWhoseSetsLieAroundThem`.

**Cost.** If that purge waits for a huge merge, so do the large commits around its kills, and those in over 64 globals.
