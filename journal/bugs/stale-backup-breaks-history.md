# A stale backup made a sound archive look damaged

**Found by** the tester of the fixes to disks and backups.

**How it showed.** After `--allow-stale` from a server that had long been down, `history` and `restore --check` said that entries were missing.

**Cause.** The stale backup sorted first, and the replay began there, in log that `--keep` had deleted.

**Fix.** `stretches_from` leaves out a backup from before the first file if it is stale, or was taken after one that is further along.

**Wrong guess.** Leaving out every backup from before the first file. `--check` would then pass a folder that has lost that file.

**Tests.** `AStaleBackupFromBeforeTheKeptLogIsNoDamage`, and `ALostFirstFileIsDamage` for the wrong guess.

**Cost.** None.
