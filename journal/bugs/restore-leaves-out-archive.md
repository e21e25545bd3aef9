# By default a restore left out the archived log

**Found by** the tester of the manual's cautions.

**How it showed.** A restore with no moment exited 0 without an order that the archive held.

**Cause.** The default moment was the newest backup.

**Fix.** For `restore` and `extract --from` it is now the end of the archive. If the log doesn't carry on from the
newest backup, they refuse, and name `--backup N`, which alone still means just that backup and now says so first.

**Tests.** `test_with_no_moment_the_whole_archive_is_restored`.

**Cost.** Such a restore takes as long as the log's replay.
