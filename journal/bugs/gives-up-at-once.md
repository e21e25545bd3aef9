# A call gave up at once on a healthy cluster

**Found by** the tester of the native clients.

**How it showed.** After a second barrier had waited out an outage, the next set raised `Unavailable` in 0.5 ms.

**Cause.** The time since which the session had been waiting outlasted the wait.

**Fix.** It is cleared whenever nothing waits, and whenever a call that was given up is answered.

**Test.** `ACallAfterABarrierThatWaitedOutAnOutageHasItsWholeTimeout`, in `tests/unit/client/queue_test.cpp`.

**Cost.** None.
