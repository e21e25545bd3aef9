# A timed `LOCK` waited out a long turn

**Found by** the tester of the long turns of slow M transactions, which had caused it.

**How it showed.** `LOCK +^PAT(7):0` took 7 s, behind a slow transaction that had the chart.

**Cause.** The leader kept a lock call behind a turn even after its timeout.

**Fix.** Once a turn has outlasted an ordinary one, a lock call whose time has run out passes it, and the lock table answers. A run that takes locks is refused instead of held back, and its claim is turned away, so that it awaits them.

**Tests.** `test_a_timed_lock_keeps_its_timeout_behind_a_long_turn` and `ClaimsTest.ALongTurnHoldsBackNoLockCallWhoseTimeHasRunOut`.

**Cost.** Such a call may take a name that the slow transaction has yet to lock, and so cost it a try.
