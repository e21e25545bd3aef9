# Minutes of crashing leaders expired a far agent's live holders

**Found by** the checker of the record. [The bound on a dead holder's lock](dead-lock-outlasts-failovers.md) had caused it. It was never released.

**How it showed.** Each leader crashed after 0.3 s, for five minutes. Behind a round trip of 480 ms an agent hardly ever attached, and up to 5 of its 12 holders expired. 0.8.0 kept them all.

**Cause.** The bound was 35 s of leaders' time, and applied to every lease.

**Fix.** Agents now speak for most dead holders, so the bound for the rest is 260 s: a live holder that loses its lock is worse than a dead one that keeps it. Each entry also used to add a microsecond, which would have shortened that under load. Remainders are now carried.

**Tests.** `ShortTerms.AFarHolderThatCanConnectToNoServerOutlastsTenLeasesOfThem`, which was of two leases. The test of the bound itself changed with it, from 60 terms to 447. `VeryShortTerms` keeps its 1,500 terms, but now kills the program and not its agent.

**Cost.** While no term lasts 2 s, a holder that died with its agent keeps its locks for 260 s, and lock timeouts wait with it.

**What stands.** A long enough run still expires them. Any bound must, since the servers hear nothing from either kind.

**Since 0.10.0** no time is slowed, and [a new leader gives every lease 5 s](../leases-at-a-new-leader.md). No far holder's case is left open.
