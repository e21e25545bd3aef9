# A dropped session with two lock waits kept its locks

**Found by** the tester of the clients and connectors.

**How it showed.** It was renewed for as long as the first wait lasted, with no handle left to cancel that.

**Cause.** Letting go withdrew a lock call only if it was the very last call.

**Fix.** It cancels every lock call that has no write behind it. Reads, unlocks and a close behind one don't keep it waiting.

**Test.** `EveryLockCallWithNoWriteBehindItIsCancelled`, in `tests/unit/client/callbacks_test.cpp`.

**Cost.** None.
