# `--allow-stale --keep` deleted the only copy of lost writes

**Found by** the tester of the fixes to the feed and backups.

**How it showed.** The servers had gone back to old disks, and then lost their majority. A stale backup with `--keep 1` deleted the backup that held the lost write.

**Cause.** Our fix for K14. The comparison of histories still asked with the operator's key, and took the denial for a server that could not help.

**Fix.** It asks with the server's own key, as the copy does.

**Tests.** `test_keep_deletes_no_lost_writes_after_a_stale_backup_either`.

**Cost.** None.
