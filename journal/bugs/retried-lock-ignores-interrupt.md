# A bare `TSTART` that retried a short `LOCK` ignored an interrupt

**Found by** the tester of the fixes to M, which had caused it.

**How it showed.** The handler that was to cancel an order had not run after 30 s.

**Cause.** [The hold](interrupt-fails-bare-tstart.md) was timed for each `LOCK`.

**Fix.** It ends 5 s after the signal.

**Tests.** `test_a_bare_tstart_that_retries_a_lock_serves_an_interrupt`.

**Cost.** After that a conflict raises `TRESTNOT`, as on a file. A load with 75 faults saw that twice, in transactions of 7 and 9 s.
