# An interrupt as Python's `with db.lock():` began or ended left the lock held

**Found by** the tester of the fixes to the clients.

**How it showed.** With a covered lock, 4 to 9 in 100 interrupts left it held, and the program had no grant to free.

**Cause.** `Grant.__enter__` and `__exit__` were Python functions, and a signal's handler can raise as one begins.

**Fix.** Both are native. If the Python code that makes the unlock is interrupted before it has, `__exit__` runs it again, and then raises the interrupt.

**Test.** `test_a_with_holds_nothing_wherever_an_interrupt_meets_it`.

**Cost.** None. A second interrupt in the microseconds of that second try still leaves the lock held.

**A call with a star.** The tester of this fix showed that Python 3.11 looks for signals after a call with `*` or `**`, before `__enter__`. So `with db.lock(**options)` left the lock held in 38 of 1,500 interrupts.
The exception drops the grant there and then. So a grant notes where it was asked for, until it is entered. If an exception drops it, and `with` follows that place, its native finalizer gives the lock back.
Each lock call pays for that note. `test_a_lock_is_given_back_once` in `test_edges_of_with.py` shows it.

**A wrong first try.** The note was an argument of `Grant(...)`. An interrupt just after that call then gave the lock back twice, and freed the program's outer hold of the name. The same test caught it.

**A conditional.** The tester of the fixes to Python left a lock held with `with db.lock(n, **options) if needed else nullcontext():`, where a jump lies between the call and the `with`. The search now follows it, and passes a `:=` too (`test_a_lock_is_given_back_once`).
