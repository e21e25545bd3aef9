# After a failover, the feed's order can contradict what clients read

**Found by** the second tester of the record.

**How it showed.** A clerk's set of an allergy reached only the keeper. A nurse set a dose, which escrow acknowledged, and then read the allergy as absent. The leader died, and the feed gave the allergy before the dose. Nothing was lost, and the calls themselves are linearizable. 0.8.0 does the same.

**Cause.** The new leader replays deposits in the keeper's order, with those that the old leader never logged.

**Fix.** None yet. A keeper doesn't know which deposits were told, nor in what order the leader had them.

**Tests.** `KnownDisorder.ADepositComesAfterAWriteAfterWhichItWasReadAsAbsent`, an expected failure.

**Cost.** None.
