# A Python worker's normal exit left its locks for 10 s

**Found by** the tester of the clients and connectors.

**How it showed.** A third of 100 forked workers, whose sessions were local variables, lost their locks only by expiry.

**Cause.** A dropped session only queues its close, and the worker's exit waited only for those that were not dropped.

**Fix.** The exit also waits, within the same second, until no client is closing a session.

**Tests.** `test_a_forked_worker_waits_for_the_session_that_its_return_drops`. Its first form ran 30 plain workers, and passed without the fix. It now leaves a write ahead of the close.

**Cost.** None.
