# A cancelled lock call that was freed unread aborted all later calls

**Found by** the tester of the fixes to a session's order.

**How it showed.** A C program cancelled a wait and freed it. Ten increments that it made seconds later, and freed, were dropped.

**Cause.** A failed lock stopped calls until the program read it or an `aborted`, even when the program counted on no grant.

**Fix.** A freed lock call stops nothing once its own thread has cancelled it or unlocked all, or unlocks of all its names have been made.

**Test.** `ALockThatWasCancelledOrUndone...` and `AFreedLockThatTheProgramStillCountsOn...`, in `tests/unit/client/queue_test.cpp`.

**Cost.** A lock call that times out, is freed unread and is never unlocked still aborts later calls, until one `aborted` is read. Only a
clock could tell those from [a pipeline's tail](../../docs/sessions.md#order). A time limit was dropped, since a paused program
would then write without its lock.
