# The reserve didn't cover what a backup keeps

**Found by** the developers, in [a bulk load onto disks of 25 GB](../full-disks.md).

**How it showed.** A backup or rebuild holds a checkpoint, which links to the store's tables, so a table that is replaced meanwhile frees nothing. A short server compacted to win room, and so lost it, until it stopped.

**Cause.** The store didn't know which tables a checkpoint keeps. And nothing made a reader let go.

**Fix.** `CheckpointLinks` counts them, and compactions for kills wait for those as they do for walks. RocksDB's own compactions can't wait, so a server with under half its reserve drops the checkpoints and revokes the views that keep replaced tables.
A new checkpoint keeps none, so a rebuild can always begin again.

**Tests.** `Room.NorThoseThatABackupKeeps`, `test_a_backup_is_ended_before_its_old_tables_fill_the_disk` and `test_a_walk_is_ended_before_its_old_tables_fill_the_disk`.

Those two first left 14 MiB free, and a server once stopped. Its log was not kept, but a new file of the log takes 32 MiB, and a disk that is wholly full must stop its server. They now leave 150 MiB of a larger disk, and still fail without the fix.

**The bulk load.** The tester of this fix ran it on three disks of 11 GB in memory, with tables of 64 MiB, since 25 GB could not be spared. Writes stayed refused at 6.5 GB. Through three rounds of kills no server stopped by itself,
and the least free was 2,796 MiB. Writes resumed 2 s after 2.2 GB had been killed in small pieces, and `verify` passed.

**Cost.** Such a backup, walk or `verify` fails with `view_lost`.
