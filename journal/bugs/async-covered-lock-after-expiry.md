# A covered lock was granted after its lease had ended

**Found by** the tester of the clients and connectors.

**How it showed.** An `AsyncClient` program was stopped for over 10 s inside a callback, and then asked for a lock under one that it held. It got `ok`, 2 s after another session had been granted that name.

**Cause.** A turn read the clock once, and judged leases by that time after any number of callbacks. The blocking client read it before it took its mutex.

**Fix.** The core ignores the time that a message or a poll brings, and reads the clock under the mutex. A session is given no time for its turn. It reads the clock at each covered lock or unlock, and again after its callbacks, before it sends or gives up.

**Test.** `NoLockIsCoveredOnceASlowCallbackHasOutlastedTheLease`, `AnotherSessionsSlowCallbackCountsAgainstTheLeaseToo` and `ATimeFromBeforeAWaitForTheMutexJudgesNoLease`, in `tests/unit/client/callbacks_test.cpp`.

**Cost.** A few more readings of the clock in each turn, and one for each message. None is a system call.
