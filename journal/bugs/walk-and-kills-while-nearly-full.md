# One walk and a few kills on nearly full disks stopped all three servers

**Found by** the tester of heavy use.

**How it showed.** With one walk open, 22 kills of one node each used up 700 MiB in seconds, and every server exited.

**Cause.** A server that is short of space compacted all that lay between the killed keys of each global. The walk kept the old tables, so each compaction only added a copy.

**Fix.** On a short disk, a compaction for kills waits while views keep more than a table's worth of replaced tables, or unless twice its copy fits. So a walk keeps at most about one such copy,
which the reserve covers. Kills of over 48 tables always go ahead, since they copy little.

**Test.** `Room.AShortDiskDoesNotRewriteTableAfterTableThatAWalkKeeps`.

**Cost.** On a short disk an old walk also delays the space of data that was written after it began.

**Left.** RocksDB writes a manifest before it deletes unused tables, so a server couldn't start on a disk with no block free. [A later fix](sparse-table-fills-disk.md) deletes them first.
