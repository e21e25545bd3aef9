# Another thread freed the lock of a `with` before its body began

**Found by** the tester of the fixes to shared sessions.

**How it showed.** Beside a thread that ended each request with `unlock_all`, 476 doses were counted and 359 kept.

**Cause.** Python's blocking `lock` takes a bare count, and `__enter__` said nothing if that had gone.

**Fix.** It then locks again, as a scope's from the start.

**Test.** `test_a_with_whose_lock_was_freed_before_it_began_locks_again`, in `tests/process/clients/test_shared_sessions.py`.
