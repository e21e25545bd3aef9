# A short `LOCK` waited 5 s for a later one that was never to be asked for

**Found by** the tester of the connectors. 0.8.0 has it too.

**How it showed.** In `tstart () lock +^APPT:0 lock:$test +^TASK`, with both names busy, `$TEST=0` took 5 s. So did a short timeout that was not the transaction's first.

**Cause.** The run assumed the first lock, and then waited ahead of `TSTART` for the second. [The earlier fix](outer-lock-waits-by-inner-timeout.md) counted only the first timeout above zero.

**Fix.** That wait goes by the shortest of all such timeouts. Names that were only tried are tested first, without being taken, and if one is busy nothing waits ahead.

**Weighed.** To count zero as a timeout is simpler, but then no transaction that tries a free name could queue as a run, which is how [crowds stopped](k17-transactions-crowd-out.md).

**Tests.** `test_nothing_waits_ahead_for_a_lock_that_a_failed_one_makes_needless`.

**Cost.** A trip before each such wait. A name that is taken only during the wait is still found busy late.
