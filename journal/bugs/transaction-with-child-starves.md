# An M transaction that unlocks and then runs a slow child starves

**Found by** a tester.

**How it showed.** It lost ten tries in a row to two programs that used the same counter. 0.10.0 does so too. No update is lost.

**Cause.** By reading: the name goes back at the fork, and the turn lapses 1.5 s later.

**Open.** No fix was tried. To keep the name would hang a child that needs it, since nothing breaks into the wait for a child. Unlocking after `TCOMMIT` avoids it.

**Tests.** `test_a_transaction_with_a_slow_child_does_not_starve` is expected to fail.
