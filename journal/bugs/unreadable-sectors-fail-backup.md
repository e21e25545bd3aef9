# One server's unreadable sectors failed a backup

**Found by** the tester of backups.

**How it showed.** The backup exited 1, and tried neither of the two sound servers.

**Cause.** Once a copy had begun, only a wrong checksum led on to the next source.

**Fix.** Any refusal or silence of the source does.

**Tests.** `test_a_backup_outlives_unreadable_sectors_and_so_does_its_source`.

**Cost.** A source that restarts in mid-copy now leads to a full copy from another, where the backup used to fail.
