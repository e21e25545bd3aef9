# Python's close waited for another session's lock

**Found by** the tester of the fixes to a session's order.

**How it showed.** With two lock calls unanswered, `close()` hung and kept the session's locks.

**Cause.** It cancelled only the earliest lock call. If that was granted all the same, the second waited ahead of the close.

**Fix.** With a close queued, `cancel_lock` ends every lock call ahead of it.

**Test.** `ACancelAfterACloseEndsEveryLockCallAheadOfIt`, in `tests/unit/client/queue_test.cpp`.

**Cost.** None.
