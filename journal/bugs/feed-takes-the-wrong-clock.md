# After a failover, the feed dated changes by the one wrong clock

**Found by** a tester who checked a record against the promises.

**How it showed.** With the leader's clock an hour slow, some changes at each failover were dated an hour early.

**Cause.** A server that knew only two clocks, which disagreed, stamped the span between them. The feed hands on its start.

**Fix.** Of two such clocks, a server believes the one that agrees with the log's last sure stamp, carried forward by its steady clock. If neither or both do, it still stamps a span.

I first did that only for keepers, as the report suggested, and 442 changes were still wrong. A new leader also knows only two clocks at first.

**Tests.** `WallClocksTest.UnlessTheLogBearsOneOut`.

**What a new tester broke.** A leader that was paused with both its clocks bore itself out, and a restore to a time had six seconds of later writes. The log is no longer believed once two servers' steady clocks have moved apart. `AMachineThatWasPausedIsNoWitnessForItself`.

**What remains.** The feed doesn't show a span, as when a server starts with two clocks that disagree.
