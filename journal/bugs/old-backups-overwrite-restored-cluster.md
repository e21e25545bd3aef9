# After a restore, a file from the same backups overwrote newer values

**Found by** the tester of the fixes to moving in.

**How it showed.** The load exited 0, and an allergy was `none` again.

**Cause.** The first guard compared cluster ids, and a restore gives a new one.

**Fix.** Every file from backups is guarded alike.

**Tests.** `test_an_extract_of_another_clusters_backup_replaces_no_value_unasked`.

**Cost.** Refreshing another cluster from a backup needs `--overwrite`.
