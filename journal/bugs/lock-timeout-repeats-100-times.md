# A lock's timeout in `transact` was waited out 100 times

**Found by** the tester of the clients' fixes.

**How it showed.** A function took an order number, and then waited 0.5 s for a held chart. It raised `Conflict` after 51 s.

**Cause.** [The fix of stale exceptions](stale-exception-escapes.md) checked the reads after the wait. A claim holds nobody back during one, so they had always changed.

**Fix.** A later try also checks them just before a timed lock call. If they held then, the timeout is true, and what follows from it comes out. If the function has read more since, and that conflicts, the fourth try ends with the timeout itself.

**Tests.** `test_a_timeout_comes_out_though_the_reads_change_in_every_wait`.

**Cost.** Such a function waits out its timeout twice, or at most four times, where 0.8.0 waited once. The check shares the lock call's trip.
