# `gtm-follow` kept nodes that a KILL's trigger had written

**Found by** a tester of moving in.

**How it showed.** A trigger on `KILL ^PAT(7)` updated `^PAT(7,"count")`. The site had no such chart afterwards, and the cluster had.

**Cause.** GT.M journals a removal, runs its triggers, and only then removes. The follower went by the journal's order.

**Fix.** Two flags in each record say whether a trigger made it, and whether its global has triggers. A program's removal now applies after the updates of its triggers. For a removal within a trigger, nothing marks where its own triggers end. The follower stops if that matters: a later set of the same update lies in what it removes, and nothing is sure to remove that.

**Tests.** `test_a_removal_applies_after_what_its_triggers_wrote`, `test_a_move_stops_if_the_order_within_a_trigger_is_unknown`.

**What a new tester broke.** The flag says only that the global has some trigger. So an ordinary index trigger stopped a move for good, and a KILL went behind the writes of a later `ZTRIGGER`, which were lost. A removal now counts as late only if a trigger has its command and its number of subscripts, and a `ZTRIGGER` ends the group. `test_a_removal_that_fires_nothing_applies_in_its_place`.

**What remains.** For a global that spans regions, the sets that are made again after another region's kill still go by each journal's order.
