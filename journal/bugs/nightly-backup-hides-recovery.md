# The site's next backup hid an early recovery

**Found by** the tester of the fixes to moving in.

**How it showed.** With the marked journal archived too, `--to-end` exited 0 without the recovered node.

**Cause.** The journal's file was judged by its age only if the database recorded no backup.

**Fix.** It always is, where its file system keeps a time of birth.

**Tests.** `test_a_recovery_to_before_the_loaded_backup_is_refused`.

**Cost.** Journals that were copied without their older generations need `--trust-load`.
