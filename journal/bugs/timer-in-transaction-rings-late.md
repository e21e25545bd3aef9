# A $ZTIMEOUT that was set in a transaction rang 5 s late

**Found by** the tester of M at terminals.

**How it showed.** `tstart () set $ztimeout=1 lock +^PAT(7)` waited 4 s for the chart, and saved.

**Cause.** The refused try was rewound with its timer, and the lock was then awaited ahead of the `TSTART`.

**Fix.** A transaction that has set `$ZTIMEOUT` waits in its own `LOCK`.

**Tests.** `test_a_timer_that_is_set_in_a_transaction_ends_its_wait_for_a_lock`.

**Cost.** Such a transaction awaits its calls once it has found a lock taken.

**Left.** A Ctrl-C in the wait ahead of a `TSTART` is served as one that came before it, and so not by a `CTRAP` that the transaction sets.
