# `$ZMAXTPTIME` never ended a transaction that kept losing

**Found by** the tester of stress.

**How it showed.** With a limit of 5 s, one ran for 29 s and then committed.

**Cause.** A rewind goes back to before the `TSTART`, so each try got a new timer.

**Fix.** `time_limit.cpp` remembers when that `TSTART` first ran, and gives a later try only what is left.

**Tests.** `test_zmaxtptime_counts_the_tries_that_were_rewound`.

**Cost.** None. The engine counts whole seconds, so the error can be about a second late.
