# A fast clock on the backup machine hid good moments

**Found by** the tester who followed other systems' public bug reports.

**How it showed.** "No backup is that old", for a time that the archive covered.

**Cause.** The search passed over a backup by the date that its own machine gave it.

**Fix.** It goes by the servers' date of the backup's last entry.

**Test.** `ABackupIsDatedByTheServersClocks`.

**Cost.** None.
