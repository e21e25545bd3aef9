# An idle `ThreadPool` kept a dropped session's lock

**Found by** the tester of the fixes to shared sessions.

**How it showed.** A job locked a chart, the program dropped the session, and the lock was still held 15 s later.

**Cause.** Before Python 3.13, to look at the pool's frame leaves a copy of its variables there.

**Fix.** The copy is cleared.

**Test.** `test_an_idle_pool_keeps_no_session_open`, in `tests/process/clients/test_shared_sessions.py`.
