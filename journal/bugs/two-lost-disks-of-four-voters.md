# Nobody was elected after two disks of four voters were lost

**The simulator's faults were wrong, and not the product.** **Found by** a sweep of new seeds: seed 107683 at 68bc9959.

**How it showed.** Of five votes, one an arbiter's, two servers came back on empty machines, and the leader restarted. It said that those two may have held the only copies of some writes.

**Cause.** The arbiter's disk had been full while a voter was silent, so the leader had made that one a replica, [as it must](../../docs/sites.md#a-site-is-lost). Two disks were then half of the votes. The faults promise to spoil only a minority, but counted the founders' votes.

**Fix.** Once a leader has taken a vote in that way, they spoil one disk at a time, as they do wherever an operator changes the votes. A second reader [agreed](../second-readings.md#a-fourth-reader).

**Test.** None of its own. `Sites.FiveVotesWithAnArbiterOutlastTheLossOfTwoDisks` holds the case with all five votes.

**Cost.** None. The product is unchanged.
