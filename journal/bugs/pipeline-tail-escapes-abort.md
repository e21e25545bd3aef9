# The tail of a pipeline applied without its lock

**Found by** the tester of the native clients.

**How it showed.** Of 2,000 sets behind a lock that timed out, the first 326 were aborted and the rest were stored.

**Cause.** A failed lock aborted only what was queued at that instant, and the program was still making calls.

**Fix.** `FailedLocks` keeps a failure until the program has taken it, and calls are aborted meanwhile. [The rules](../../docs/sessions.md#order) say
when it has.

**Test.** `CallsAreAbortedUntilTheProgramHasTakenTheLocksFailure` and the two after it, in `tests/unit/client/queue_test.cpp`; `QueueModel`,
in `tests/unit/client/queue_model_test.cpp`; `a_pipeline_stays_aborted...`, in `c_api_check.c`.

**Cost.** A program that leaves a failed lock's result unread has later calls aborted that used to apply.

**What didn't work.** Two simpler rules were thought through and dropped. If every aborted lock stopped the whole session until it was
heard, tasks that try again would abort each other for ever. If any `aborted` result counted as hearing, one task of a `gather` would let
the next one through.
