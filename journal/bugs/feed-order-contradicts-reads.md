# After a failover, the feed's order can contradict what clients read

**Found by** the second tester of the record.

**How it showed.** A clerk's set of an allergy reached only the keeper. A nurse set a dose, which escrow acknowledged, and then read the allergy as absent. The leader died, and the feed gave the allergy before the dose. Nothing was lost, and the calls themselves are linearizable. 0.8.0 does the same.

**Cause.** The new leader replays deposits in the keeper's order, with those that the old leader never logged.

**Fix.** A write is told only if the leader has logged every other session's write that a keeper holds ahead of it, since later reads of those wait for the commit. The keeper's receipt names those writes, the leader's names its latest calls, and the agent compares them. It needs no format, but a new agent and new keepers.

**Tests.** `RecoveredOrder.ADepositComesAfterAWriteAfterWhichItWasReadAsAbsent`, and the planted bug `tell_behind_unlogged`. The simulator used to put recovered writes in the order of their receipts, which hid this. It now takes them in the log's.

**Cost.** A write waits for its commit behind a deposit that is held for a recall, or refused. In 1,500 seeds, 4% fewer writes were told early. Under a packet budget, that reply can come up to 60 ms late. A receipt grows by about 5 bytes for each recent call, of at most 512, and a keeper takes no write behind more than 256 of others'.

**Not done.** A keeper could instead hold its receipt until it sees those writes in its own log. That needs no new field, but puts the hop that escrow saves back into every busy moment.
