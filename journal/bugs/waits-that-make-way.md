# A wait that made way let writes pass its lock, and lost its turn

**Found by** the tester of the fixes to shared sessions.

**How it showed.** A write that was gathered with a helper's lock call, or sent by another thread after one poll, applied without the lock. A waiter timed out three times at a chart whose queue took 0.7 s, and an outage used up another's timeout.

**Cause.** The fix of [a stall](shared-wait-stalls-others.md) withdrew any awaited call from the cluster when others' calls arrived.

**Fix.** That was [undone](../holders.md#waiting-for-another-session).

**Test.** `test_a_helper_coroutines_lock_guards_the_write_that_is_gathered_with_it`, in `tests/process/clients/test_shared_sessions.py`.
