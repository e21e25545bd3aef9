# `--at latest` failed on a folder with no archive

**Found by** a tester of the operator's tools.

**How it showed.** The manual's steps for a restore exited 1 on a folder of nightly backups alone, and advised starting an archive.

**Cause.** Only a backup from `load --to` was excused from having a log.

**Fix.** With no log, the latest moment is the newest backup. A warning says so, since the log's folder may have been lost.

**Tests.** `test_the_latest_moment_of_a_folder_with_no_archive_is_its_newest_backup`.
