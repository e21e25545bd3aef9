# A backup of a lost history hid the archived log

**Found by** the tester of the fixes to disks and backups.

**How it showed.** `history` listed nothing, and `restore --check` passed a damaged log.

**Cause.** The replay began at the oldest backup, whose entry was beyond the end of the new history's log, so nothing was compared or read.

**Fix.** It begins at the oldest backup whose fingerprint the log has. If the log ends before every backup, `--check` says so. It refuses such a backup if the log has the `parted` mark, which it used to ignore.

**Tests.** `AReplayStartsFromNoBackupOfALostHistory`, `ALogThatHasPartedLeadsToNoBackupBeyondItsEnd` and `test_a_check_says_when_the_log_ends_before_the_backup`.

**Cost.** One more read of a log file for each backup that is tried.
