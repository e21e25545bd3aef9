# A large transaction of kills starved behind large transactions of sets

**Found by** the tester of [K19's fix](k19-large-transaction-stops-writes.md), which caused it.

**How it showed.** 6,000 kills didn't commit in 35 s while four sessions committed many sets of other nodes in those globals.

**Cause.** A purge waits for the merges around its kills, and a commit in parts began its merges whoever was waiting.

**Fix.** Such a commit waits for any that was put off before it, and whose purge or merges it would be in the way of. Commits of sets starved so in 0.8.0 too.

**Tests.** `CommitInParts.OfKillsIsNotStarvedByCommitsWhoseSetsLieAroundThem` and `NorIsOneOfSets`.

**Cost.** If that one waits for a huge merge, so do the large commits around its nodes, and those in over 64 globals.
