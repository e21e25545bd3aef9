# A `LOCK`'s timeout was not read as the engine reads it

**Found by** a tester who compared the library with the engines' sources.

**How it showed.** `LOCK +^A:-1` waited 5 s in a transaction, and for weeks after an interrupt in an outage. `LOCK +^A:524.2865` gave `$TEST=1` without the lock.

**Cause.** The library took a number's digits without its sign, and before the engine had made a number of a string. GT.M drops what is below a millisecond, and then takes 524,286 ms for no timeout. For such a command it reports a refusal as a grant.

**Fix.** One function reads the timeout, only after the engine has, and by that engine's rule. The time left that the library passes on is never that number. Whatever the engine returns, a command that the library refused gives 0, since what an interrupt leaves of a timeout can be that number too.

**Tests.** `test_no_timeout_gives_a_true_test_without_the_lock`, `test_a_negative_timeout_does_not_wait_ahead_of_its_transaction` and `test_a_timeout_that_counts_as_zero_or_little_is_not_taken_for_a_long_one`.

**One difference.** By its source, YottaDB r2.06 waits for centuries on a file if the timeout is a negative whole number of milliseconds, and its later code doesn't. Larch takes zero, as the M standard does.
