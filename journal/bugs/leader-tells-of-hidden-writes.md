# A limited agent could learn whether a hidden node had been written

**Found by** the tester of the clients and connectors, by reading. It was never released.

**How it showed.** Only in its test.

**Cause.** The leader cut a claim to the agent's rights, but not the [quick check](checked-reads-take-square-time.md) that travels as one.

**Fix.** That says no if it reaches beyond them. The check then goes through the log, where it is cut.

**Tests.** `NarrowedRights.TheLeaderDoesNotSayWhetherAHiddenNodeWasWritten`.

**Cost.** A trip, for a read at the edge of the rights.

**A lead that was no bug.** The leader also cuts a run's dated lock names to what its agent may read. But a right to lock is a right to write, which includes reading. The only other names are the locks of job numbers, which the library takes outside any run.
