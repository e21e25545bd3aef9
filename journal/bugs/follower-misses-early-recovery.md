# The first `gtm-follow` missed a recovery to before the backup

**Found by** the tester of moving in and disks.

**How it showed.** `--to-end` exited 0, and the cluster lacked a node that the recovery had brought back.

**Cause.** A recovery dates its journal at the point to which it went back, so the older one with its mark was never
opened.

**Fix.** The first run opens every older generation that has been written since `--since`, and refuses at a mark. If the
one before is missing, it refuses a first journal whose file was made after `--since`.

**Tests.** `test_a_recovery_to_before_the_loaded_backup_is_refused` and `test_a_recovery_before_the_backup_is_no_bar`.

**Cost.** None.

**A wrong guess** was that the database's header keeps the time of its last backup, which a recovery doesn't clear. Only
`mupip backup -record` writes it.
