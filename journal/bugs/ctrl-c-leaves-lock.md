# An interrupt at the start of Python's `lock()` left the lock held

**Found by** the tester of the native clients.

**How it showed.** About 3 in 100 interrupts of an uncontended `lock()` left it granted, unseen.

**Cause.** Python runs a signal's handler as a native call returns, before the result is stored. The request was queued, and its call was lost.

**Fix.** The call is made inside the `try`, and stored by `list.extend` over `map`, between which no Python runs.

**Test.** `test_a_lock_call_holds_nothing_wherever_an_interrupt_meets_it`, in `tests/process/clients/test_interruptions.py`.

**Cost.** None. An interrupt that comes after `lock()` has returned is the program's to handle, as with any resource, [unless it uses `with`](ctrl-c-in-with-leaves-lock.md).
