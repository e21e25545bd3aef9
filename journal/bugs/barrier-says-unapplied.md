# A scope that had wholly applied was told that it had not

**Found by** the tester of the native clients.

**How it showed.** After two saves had met one outage, the next scope applied and then raised `Unavailable`. The usual retry doubled a
counter.

**Cause.** The session kept one failure of an awaited write for whichever barrier came next, and a barrier that gave up left it there.

**Fix.** Each deferring handle has its own record, `MissedWrites`, and Python's scopes call the barrier of their own handle. A failure that
the program has taken from the call is not reported again, since the program may have made the write anew. After a barrier has given up, the
next one still tells of the failure, unless a new write came between.

**Test.** `AWriteThatFailedIsReportedByItsOwnScope...` and `AfterABarrierGaveUp...`, in `tests/unit/client/queue_test.cpp`, and
`QueueModel`, in `tests/unit/client/queue_model_test.cpp`.

**Cost.** A C program that reads a write's failure, ignores it and trusts the barrier is no longer told twice.

**What didn't work.** Two simpler fixes were thought through and dropped. Forgetting the failure when a barrier gives up makes the next
barrier say that all is saved. So does forgetting it once it is taken, because in Python the barrier's exception replaces the write's.
