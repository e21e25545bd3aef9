# A copied archive was not kept for

**Found by** the second tester of the operator's tools.

**How it showed.** A second archive that began as a copy had a gap after a short stop, and no alert fired.

**Cause.** Both had one id, so either one's report freed the log.

**Fix.** The head says for which machine and path its id was drawn, and anywhere else the archive draws a new one. The inode was rejected, since some file systems don't keep it. Since moves now use up the eight places, a ninth archive is told that it has none, which it used not to be.

**Test.** `ACopyIsAnotherArchiveToTheServers` and `test_an_archive_that_has_moved_too_often_says_that_no_log_is_kept_for_it`.

**Cost.** After a move or a new machine name, the old id raises the alert until `--unfollow`. Two copies that were both made by 0.6.0 keep their one id.
