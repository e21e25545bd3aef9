# A restart during a bulk load lifted the limit on compactions

**Found by** the tester of the [limit on compactions](sparse-table-fills-disk.md).

**How it showed.** Servers were restarted while level 0 held a table of 180 MiB. Long after it had gone, two kills on nearly full disks ran a compaction of 910 MB, and the servers exited with "No space left on device".

**Cause.** The limit has room for six of the largest table, in case tables were written with more memory. That size was measured once, over all levels, when a store opened. A store that a rebuild installs opens the same way.

The new test showed a second hole. RocksDB's limit is on the sum of all tables, so deleting a compaction's inputs raised it by their size until the next flush.

**Fix.** Level 0 is left out, since it has room of its own. While the size can lift the limit, it is measured again after each compaction. The limit is set again whenever a table is deleted.

**Tests.** `WideTables.OneInLevelZeroDoesNotLiftIt` and `WideTables.ALargeTableLiftsTheLimitOnlyWhileItLasts`. Both failed before, and the second until both holes were closed.

**Cost.** After `memory` is cut to under a quarter, each compaction lists the tables, until the large ones are gone.
