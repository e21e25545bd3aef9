# The unlock behind a failed lock freed another thread's lock

**Found by** a tester of the C library.

**How it showed.** Two threads each sent a lock, a set and the unlock, while a third held the chart. Both locks failed, one unlock gave `ok`, and another session got the chart.

**Cause.** An unlock paired with any thread's latest failure. The first took the second's, and reading its own result then forgot its own.

**Fix.** An unlock pairs with [its own holder's call](../holders.md) first, and with another's only if its holder never asked for the name.

**Test.** `NorDoesAPipelinesUnlockFreeAnothersLock`, in `tests/sim/scenarios/shared_session_test.cpp`.
