# Cancelling two tasks left one's lock held

**Found by** the tester of the native clients.

**How it showed.** A timeout around two tasks of one session left an `async with` lock held.

**Cause.** Its unlock was aborted behind the other task's cancelled wait.

**Fix.** As for [a scoped lock](scoped-lock-sticks.md).

**Test.** `test_cancelled_tasks_leave_no_lock_and_hold_nobody_up`, in `tests/process/clients/test_order.py`.

**Cost.** None.
