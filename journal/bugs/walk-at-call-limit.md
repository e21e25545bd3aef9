# At the limit of calls a walk crashed or skipped a page

**Found by** the tester of the native clients.

**How it showed.** With 1,048,576 calls unanswered, freeing a walk aborted the process, and reading it lost a page.

**Cause.** The walk's own steps were refused for want of room, in a destructor and after a page had been taken.

**Fix.** They need no room (`Place::last`), since a walk has at most one under way. Unlocks and lock calls have as much room again, so that
an unlock isn't lost and a lock fails in its turn.

**Test.** `WhenItIsFullAWalkGoesOn...`, in `tests/unit/client/queue_test.cpp`.

**Cost.** None.
