# A backup of a lost history counted as the newest

**Found by** the tester of the fixes to disks and backups.

**How it showed.** After a forced election, a restore chose the abandoned history's backup over a later one, if that was taken with `--allow-stale` or by the previous release.

**Cause.** The [fix for stale backups](stale-backup-wins.md) compared terms and entries across histories, and took every backup in format 1 for stale. The leap of a forced election's term had since cured one case, but not format 1 or a return to old disks.

**Fix.** A stale backup with less log but later writes is the newer, unless the archived log has both, which shows that the clocks went back. Backups in format 1 count in the order of their taking, as in the release that wrote them. A restore warns if another could be taken for the newest.

**Tests.** `AStaleBackupWithLaterWritesIsTheNewestWhateverItsTerm`, `ClocksThatWentBackDoNotPutAStaleBackupAhead`, `BackupsInFormatOneStayInTheirOrderWithAWarning` and `AStaleBackupIsComparedWithWhenOneInFormatOneBegan`.

**Cost.** A stale backup in format 1 can again come out newest, now with a warning: its manifest looks like that of a backup after a loss. So can one whose clocks then went back, if no log is archived.
