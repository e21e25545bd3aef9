# One cheap condition made a cordon stop a whole subtree's writers

**Found by** the tester of the state machine's fixes. A regression from 0.6.0.

**How it showed.** Blocks tested that a site exists, and that 2,000 nodes beside long values are absent. Sets in the site's log fell from 940 to 300 a second, and waited up to 1.2 s.

**Cause.** The cordon went round every condition, also the one that the applying thread could test again in no time.

**Fix.** A group's first cordon leaves out conditions that were written during its last scout, as far as they fit into half of what the applying thread may test again. Findings outside a cordon are checked against the writes, as without one.
If that is not enough, the next cordon goes round them all, so the group still comes through. So does the cordon of a group that [was sent again](costly-block-is-retried-for-ever.md), of which no report is kept.

**Test.** `HiddenWork.ACordonLeavesOutACheapConditionWhoseRangeIsBusy`.

**Rejected.** Leaving out the lightest conditions: a test of a missing node weighs least of all, since only the clock shows that it unpacks its neighbours.
