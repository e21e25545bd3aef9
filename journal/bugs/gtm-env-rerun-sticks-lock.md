# After another login, `LOCK -` freed nothing

**Found by** the tester of GT.M and OMI. A program that restored `$ZGBLDIR` kept its lock for good.

**Cause.** `gtm-env` gave `larch.gld` a new inode each time, so GT.M took it for a second directory and opened a second connection. Each connection had its own counts of locks.

**Fix.** All of a process's connections share one table of counts. And an unchanged directory is left alone, which also keeps GT.M's check for a `MERGE` into its own source.

**Test.** `test_a_lock_is_the_same_through_every_global_directory`, `test_logins_at_once_leave_one_directory_and_nothing_else`.

On the port each connection is still a session of its own, so a real change of options beside a running program can still do it there.
