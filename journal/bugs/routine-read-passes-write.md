# A job and an installer each missed the other

**Found by** the tester of M runs.

**How it showed.** A job ran `set ^ACTIVE(n)=$job write $$^dose` while its agent was slow. An installer replaced `dose`, and then found nobody in `^ACTIVE`. The job went on with the old routine.

**Cause.** A run could read routines before its earlier writes had applied.

**Fix.** That of [the clock](k7-time-precedes-write.md). Auto-relink looks for a new version by a load from shared memory, which no hook sees. So those segments are made unreadable once the run has acted, and the fault is the barrier.

**Tests.** `test_a_write_has_applied_before_a_routine_is_read`, for a call, `$TEXT` and auto-relink.

**Cost.** A round trip when a routine is first linked after a write. With auto-relink it is one for every call of such a routine that follows a write or a lock call.
