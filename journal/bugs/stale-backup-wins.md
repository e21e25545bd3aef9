# A stale backup hid a later one

**Found by** the tester who started from other systems' public bug reports.

**How it showed.** After `backup --allow-stale` from a lagging survivor, a restore chose that backup, and `--keep 1` deleted the one with the acknowledged write.

**Cause.** Backups were ordered by number.

**Fix.** The manifest says whether a backup may be stale, and `backups_of` puts such a one before those that are further along. `--keep` also spares the backup just taken.

**Wrong guess.** Ordering all by entry. After a cluster has lost writes, its newest backup has a lower entry than one of the lost history, and `--keep` would delete the wrong one.

**Tests.** `AStaleBackupNeitherHidesNorDeletesOneThatIsFurtherAlong` and `ABackupAfterALossIsTheNewestThoughItsEntryIsLower`.

**Cost.** After a stale backup, `--keep N` may leave one more than N.
