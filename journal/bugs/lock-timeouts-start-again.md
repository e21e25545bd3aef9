# An interrupt or a failover started a `LOCK`'s timeout again

**Found by** the tester of long waits, as two bugs.

**How it showed.** In a crowd, `LOCK:10` took 19 s if it was interrupted after 9. Across three failovers, `LOCK:8` took 26 s.

**Cause.** The timeout was spent in a claim, as a span. A claim that was sent again began that anew, and the awaited call after an interrupt knew nothing of it.

**Fix.** The wait is for a [berth](../berths.md), inside the command, so the engine's own deadline is the only one.

**Tests.** `LockWaits.AnInterruptLeavesTheTimeoutRunning` and `SoDoesAFailover`.
