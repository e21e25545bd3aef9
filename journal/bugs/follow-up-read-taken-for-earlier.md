# A block's read seemed older than the one before it

**The simulator's checker was wrong, and not the product.** **Found by** a sweep of new seeds, as "stale or wrong read" in two seeds.

**How it showed.** A block sent five reads at once, and all were answered from one instant. One of them met the block's own write, so the block read that node too, 20 ms later. Meanwhile another session's commit had been answered.

**Cause.** That extra read keeps its step's place, so it is answered before the reads behind it, which were sent earlier. The checker took the order of answers for the order of calls, and demanded that those see the commit too. But a try's reads need only be true together [when it ends](../../docs/transactions.md), which the checker tests at the commit.

**Fix.** Such a read is still checked itself, and still binds every call that begins after it has ended. It no longer binds its session's calls that were already under way. A second reader [agreed](../second-readings.md#a-fourth-reader).

**Test.** None of its own. One seed failed before the change and passed after it, and no run has shifted. The other, of an earlier commit, was only traced.

**Cost.** None. The product is unchanged.
