# A start on a full disk deleted tables by a MANIFEST that might not last

**Found by** the tester of the [limit on compactions](sparse-table-fills-disk.md), by reading. It was not shown on a real server.

**Cause.** A server can die between writing a compaction's record and syncing it. The next start on a full disk deleted that compaction's inputs, and a power cut could then bring back the MANIFEST that names them. That server would have lost its copy.

The same start deleted old checkpoints only after the log and the store had opened. Both write as they open, so the tables that checkpoints kept could have stopped every start.

**Fix.** `delete_unused_tables` first syncs the MANIFEST and its folder, and reads it from the disk, not the cache. It deletes nothing if that is torn. Checkpoints are deleted before anything opens.

**Tests.** `UnusedTable.*` and `DataFolderTest.CheckpointsGiveUpTheirRoomBeforeAStartWrites`. All three failed before.

**Cost.** Two syncs in a start with under 64 MiB free.
