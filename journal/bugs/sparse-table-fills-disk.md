# A few scattered kills on a nearly full disk stopped a server for good

**Found by** the control of the script for [one walk and a few kills](walk-and-kills-while-nearly-full.md), which has no walk. On a busy machine, about half its runs lost a server or two.

**How it showed.** Disks of 2 GiB held 1.2 GB, with 770 MiB free. The first and last node of each global of 100 MB were killed. Within 5 s a disk was full, and its server exited at every start.

**Cause.** RocksDB 7.8 cuts a compaction's output only at keys (`CompactionOutputs::ShouldStopBefore`), and gives range deletes to the table before them. Once the ration for point deletes was spent, these kills were range deletes.
Logging showed one table in level 5 with 18 of them and two keys, from `^G01` to `^G11`. Its compaction took 868 MB of level 6, and a compaction frees nothing until it ends.

- The disk need not be nearly full. It is enough that a copy of the store doesn't fit.
- `join_small_tables` made such tables too, out of sparse point writes, and RocksDB's own compactions can pick one.
- The server stayed down because the log and RocksDB both write as they open, before the unfinished outputs are deleted.

**Fix.**

- RocksDB's file manager refuses any compaction, its own too, whose inputs pass `DiskSpace::room_for_compactions`. That is never less than an ordinary one takes, since those free the space of kills.
- A table that is too wide is then split. Deletes of keys that can't exist, called fences, are compacted down to its level and no further, and the partitioner cuts at each. This works on tables of any origin, such as 0.6.0's.
  If a kill's compaction is still refused, it goes slice by slice, or waits.
- Small tables are not joined into a wide one, and RocksDB may no longer widen a compaction's inputs beyond `max_compaction_bytes`.
- On a disk with under 64 MiB free, a start first deletes the tables that the MANIFEST doesn't name.

**Tests.** `WideTables.*`. Before the fix, three of them copied 90 to 100 MB of a store of 100 MB, and one joined five tables into a wide one. The other two check that the limit keeps no space from coming back.
`Room.WhatACompactionLeftUnfinishedCanBeDeletedBeforeTheStoreOpens` covers the deleting. The start itself was tried on a tmpfs that a stray table had filled: it exited 74 before, and starts now.

**Not taken.** A point delete at each range's start. RocksDB drops it if it lies within no lower table, and it does nothing for old tables. A partitioner alone, which is asked only at keys.

**Cost.** A refusal idles a compaction thread for a second. Splitting rewrites the upper levels within the table's range, and leaves up to one small file for every three tables below, until compactions take them in.

**Left.** If other programs take the reserve, an ordinary compaction can still fill the disk. A start on a disk with no block free still fails if its MANIFEST is torn too.
