# `on_state` still said `live` after a rival had the lock

**Found by** the tester of the clients. A `Client` had 1,200 queued callbacks of 15 ms, and its agent froze. The holder heard `in_doubt` 7 s after a rival got its lock.

**Cause.** The report joined the back of the client's one queue of callbacks. `AsyncClient` had the same fault in another form: a session reported only in its own turn, behind every other session that was waiting to run.

**Fix.** In `Client`, reports pass the queue: see [submit-grant-told-after-lease.md](submit-grant-told-after-lease.md). The core now keeps the earliest time at which a doubt may be due, and reports doubts before it runs any session (`Core::report_doubts`).
That costs one pass over the sessions about every 9 s, if any has an `on_state`. A callback that is already running still delays the report.

**Tests.** `ShortCallbacks.OfManySessionsDelayNoDoubt` failed before. `BlockingClient.DoubtIsReportedBeforeAResultThatWaitedBehindASlowCallback` covers the queue.
