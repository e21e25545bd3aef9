# An interrupt as Python's `with db.lock():` began or ended left the lock held

**Found by** the tester of the fixes to the clients.

**How it showed.** With a covered lock, 4 to 9 in 100 interrupts left it held, and the program had no grant to free.

**Cause.** `Grant.__enter__` and `__exit__` were Python functions, and a signal's handler can raise as one begins.

**Fix.** Both are native. If the Python code that makes the unlock is interrupted before it has, `__exit__` runs it again, and then raises the interrupt.

**Test.** `test_a_with_holds_nothing_wherever_an_interrupt_meets_it`.

**Cost.** None. A second interrupt in the microseconds of that second try still leaves the lock held.

**Open.** The tester of this fix showed that Python 3.11 looks for signals after a call with `*` or `**`, before `__enter__`. So `with db.lock(**options)` left the lock held in 38 of 1,500 interrupts. No fix has been tried, and no test can yet place a signal there surely.
