# One thread's wait for a lock stalled and aborted 200 others

**Found by** a tester, from the known issues.

**How it showed.** One thread waited 5 s for a chart that another machine held. The saves of 200 others on its session waited too, and were then aborted.

**Cause.** A session has one queue, and nothing may be sent behind a lock call.

**Fix.** Half. A blocking call's failure aborts nobody. **The stall is still open:** to [withdraw the wait](../holders.md#waiting-for-another-session) cost its place in the queue and let writes pass their locks, so that was undone.

**Test.** `test_a_blocking_lock_call_that_fails_aborts_no_other_thread`, and the expected failures `test_a_wait_for_another_session_holds_up_no_other_thread` and `test_a_tasks_failed_lock_call_aborts_no_other_task`, in `tests/process/clients/test_shared_sessions.py`.
