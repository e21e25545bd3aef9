# A few scattered kills on a nearly full disk can stop a server for good (open)

**Found by** the control of the script for [one walk and a few kills](bug-walk-and-kills-while-nearly-full.md), which has no walk. On a busy machine, about half its runs lost a server or two.

**How it showed.** Disks of 2 GiB held 1.2 GB, with 770 MiB free. The first and last node of each global of 100 MB were killed. Within 5 s a disk was full, and its server exited at every start.

**Cause, as far as it is known.** With each compaction logged, every failure was one of ours, from `Engine::compact_deleted`: a table of a few deleted keys in level 5 against 776 to 869 MB of level 6.
That code counts on a table dragging at most 26 others along, as RocksDB should cut each where it overlaps `max_compaction_bytes` of the next level. Why this one was not cut is not known.
It came about while level 4 was the base level.

**Not tried.** Working out from the tables' bounds what a slice would really drag, and splitting such a table first. Only declining would leave the disk short for ever.
Or a partitioner that cuts at every twentieth table of the last level.
