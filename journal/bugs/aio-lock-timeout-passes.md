# In asyncio, writes passed a lock that had timed out

**Found by** the tester of the clients and connectors.

**How it showed.** `await node.lock(timeout=.2)` and a bare `await db.lock(...)` raised nothing, and the sets behind them applied.

**Cause.** Both gave a plain `False`. Blocking code raises, or guards the next call.

**Fix.** Both give a false result with the same guard, for the task that made the call and those that it starts. If another task awaits the call, as under `wait_for`, only writes are stopped, since the first may rightly read meanwhile.

**Tests.** `test_no_write_passes_a_lock_that_timed_out_unseen`.

**Cost.** `is False` no longer sees a timeout, so the next write raises.

**What failed.** The guard at first also stopped a program that had gathered a write with the lock, and so had been told `Aborted`. That now counts as being told.
