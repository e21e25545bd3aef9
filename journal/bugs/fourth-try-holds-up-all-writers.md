# A quick fourth try held up every writer

**Found by** the fixer of [its last form](reports-stop-all-writers.md), as what that left.

**How it showed.** Each process could still claim every node for 1.5 s, once a minute.

**Cause.** Tries that were cut short hadn't shown what the fourth would need.

**Fix.** Nothing claims everything. The fourth try adds each global to its turn as it comes to it, by a claim with no `hold`. The leader agrees unless another turn has part of it, and the turn gets no longer.

**Tests.** `LostTries.WidenAClaimNoFurtherThanTheGlobalsThatWereRead`, which replaces two tests of the claim of everything, and `ClaimsTest.ATurnGrowsWhereNoOtherIsAndGetsNoLonger`. `test_the_fourth_try_commits_though_each_earlier_one_is_cut_short` has lost an excuse.

**Cost.** A round trip for each such global. If another turn has it, the try may lose.
