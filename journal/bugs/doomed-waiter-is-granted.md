# A doomed session could be granted a lock

**Found by** reading the code, as a lead.

**How it showed.** A forced election dooms every session, but left their lock calls waiting. When a holder closed, its waiter was told that it had the lock, and kept it from others until its lease ended.

**Cause.** `Executor::doom` was written for a failed batch, whose session can't be waiting.

**Fix.** It ends the wait with `expired`. That costs nothing.

**Test.** `ForcedElection.EndsEveryWaitWithNoGrant`.
