# One thread's wait for a lock stalled and aborted 200 others

**Found by** a tester, from the known issues.

**How it showed.** One thread waited 5 s for a chart that another machine held. The saves of 200 others on its session waited too, and were then aborted.

**Cause.** A session has one queue, and nothing may be sent behind a lock call.

**Fix.** The wait is [withdrawn into the line](../holders.md) when other calls arrive, and asked again behind them. That costs its place in the lock's queue, and two trips. **Still open** for a lock in a transaction, or under `gather` or `wait_for`.

**Test.** `TasksExcludeEachOtherAndNoneStallsOrAbortsAnother`, in `tests/sim/scenarios/shared_session_test.cpp`, and `test_a_wait_for_another_session_neither_stalls_nor_aborts_the_others`, in `tests/process/clients/test_shared_sessions.py`.
