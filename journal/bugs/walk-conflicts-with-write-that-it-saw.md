# A transaction conflicted with a write that it had seen

**Found by** the simulator, once it demanded a rival for each conflict.

**How it showed.** In 2 of 1,500 seeds, a transaction read one node, and later walked or queried across it. It failed for a write elsewhere in that stretch, which had applied before the walk.

**Cause.** `DatedReads` joined overlapping reads into one span, with the earliest date.

**Fix.** It cuts them where their dates differ, unless that makes more than 4,096.

**Tests.** `DatedReads.WhereTheyOverlapEachKeyHasTheDateOfItsOwnFirstRead`.

**Cost.** Such a commit names up to twice as many spans.

**Left, until 0.10.0.** A read is dated before it runs. So it can see a write whose caller has had no answer yet, and still conflict with it. The simulator met that in 1 of 1,500 seeds, and `Rivals.AWriteThatTheReadSawIsNone` shows it. Now [reads wait for logged writes](../reads-wait-for-logged-writes.md), and it passes for 20,000 rounds. A reading thread that stalls for a whole commit could still cost a try.

The store runs ahead of what the leader knows to have applied, and a read takes no snapshot with a position. A later date would pass a real conflict. Reading again whenever such a write was near would make reads of a busy node wait, or starve.
