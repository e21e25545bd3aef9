# A wait before `TSTART` spent `$ZMAXTPTIME`

**Found by** the tester of the changes to M's transactions and terminals, which had caused it.

**How it showed.** After 6 s of waiting for a lock, a transaction of 2 s passed its limit of 5 s.

**Cause.** The limit ran from the first try's `TSTART`, which a run had reached by assuming the lock.

**Fix.** Only the time inside each try counts.

**Tests.** `test_zmaxtptime_does_not_count_a_wait_before_the_transaction`.

**Cost.** None.
