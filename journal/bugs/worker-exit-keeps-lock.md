# A `multiprocessing` worker's normal exit leaves its locks to the lease (open)

**Found by** the tester of the native clients.

**How it shows.** A forked worker locks, writes and returns without closing its session. The lock stays for 10 s, and the next holder is warned of a death. Nothing is lost.

**Cause.** Sessions are closed by `atexit`, and such a worker ends with `os._exit`. A dropped session's close is only queued, and races that exit.

**Not fixed.** No fix was built. The hooks that a worker does run, `multiprocessing.util.Finalize` and `threading._register_atexit`, are private, and come before its threads are joined. Closing sessions there would fail those threads' writes, which is worse than the delay.

**Test.** `test_a_workers_normal_exit_frees_its_locks`, an expected failure.
