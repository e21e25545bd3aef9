# `commit()` in a callback threw `invalid`, yet applied

**Found by** the tester of the C and C++ clients.

**How it showed.** A program did the work again on its own thread, and a dose was counted twice. `ScopedLock::unlock` and `deferred` had the same fault.

**Cause.** The call was queued before its wait found that it might not block.

**Fix.** Each checks first. A scoped lock's destructor still gives the lock back in a callback. The other blocking calls already checked first.

**Test.** `ACallThatACallbackMayNotMakeChangesNothing` and `ACallbackFreesAScopedLockOnlyByDestroyingIt`, in `tests/unit/client/blocking_test.cpp`.

**Cost.** One more turn of the client's mutex in those calls.
