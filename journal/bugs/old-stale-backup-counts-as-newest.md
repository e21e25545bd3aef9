# A stale backup of 0.6.0 could be restored as the newest

**Found by** the tester of the fixes to disks and backups.

**How it showed.** With only a warning, a restore chose a later backup with an earlier entry.

**Cause.** Format 1 doesn't say whether a backup is stale, or from after a loss.

**Fix.** Then a restore with no moment refuses to choose, and asks for `--backup`. With a moment, the log makes up the difference.

**Test.** `Histories.OneInFormatOneThatMayBeStaleIsNotRestoredAsTheNewest`.

**Cost.** The operator must choose, until the first new backup.
