# One long compaction had all others refused, on a roomy disk

**Found by** the tester of the [limit on compactions](sparse-table-fills-disk.md), which brought it.

**How it showed.** Two kills far apart started a compaction of 800 MB, with over 3 GB free. Level 0 grew past 100 files beside it, and a bystander's increments fell from 47 a second to 1 until it ended.

**Cause.** All running compactions shared one budget, and one could take all of it. Its own output then shrank the budget further.

**Fix.** The engine counts the inputs of running compactions. As far as they fit beyond the reserve, the reserve's share comes on top of them.

**Tests.** `WideTables.LevelZeroIsCompactedBesideALongCompactionThatTookAllItsRoom`, which fails if running compactions are not counted, and `DiskSpace.RunningCompactionsGetMoreRoomOnlyBeyondTheReserve`.
The first at first failed with the fix too: its disk was tight, and its tables were moved rather than compacted.

**Cost.** One `stat` for each input of a compaction. With less than twice the reserve free, compactions still run one at a time, as before the limit.
