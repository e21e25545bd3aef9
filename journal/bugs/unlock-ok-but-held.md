# An unlock of two names succeeded and left one held

**Found by** the tester of the fixes to a session's order.

**How it showed.** One thread's `unlock([A, C])` was queued behind another's `lock([A, B])`, which timed out. It returned normally, with A
held.

**Cause.** A was taken for the failed call's own unlock, and the rest was answered `ok`.

**Fix.** If a name that would be left out is held, the whole unlock is `aborted`, and a retry frees both.

**Test.** `AnUnlockThatSucceedsLeavesNoneOfItsNamesHeld`, in `tests/unit/client/queue_test.cpp`.

**Cost.** Such an unlock must be made again, as in the last release. Telling unlocks apart by thread was dropped: tasks share a thread, and
a pipeline that moves between threads would free an outer hold.
