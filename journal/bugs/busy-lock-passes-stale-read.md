# A transaction that found a lock busy kept an old chart

**Found by** a tester.

**How it showed.** With a follower 30 ms behind, a clerk who held a chart's lock read it and tried the printer's. In 19 of 20 rounds the read missed the last holder's edit.

**Cause.** `Floor::is_behind` said only whether the next read would be early, and a reply in mid-run made it false. The run's end took that to mean that the news had come.

**Fix.** [One exit](../one-exit-for-reads.md). The two questions now have two names, `would_read_early` and `is_reached`.

**Tests.** `ABusyLockVouchesForNoEarlyRead`.

**Cost.** None, but the wait for news that was always due.
