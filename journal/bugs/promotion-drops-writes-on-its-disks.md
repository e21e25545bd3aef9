# A promotion gave up acknowledged writes that its heirs had on disk

**Found by** a tester, from the known issues.

**How it showed.** With 3 + 2 voters under load, promoting the second site lost 49 to 70 writes, each on its disks.

**Cause.** Heirs that were no quorum always cut their log at the commit that they knew, in case the other site had gone on alone.

**Fix.** They keep the log and the deposits where the third place proves that it didn't. See [takeovers](../takeovers.md).

**Test.** `Takeover.ASiteThatEveryCommitNeededLosesNoWrite`, `NorDoTwoVotersBesideAnArbiter` and
`ASiteCommitsAloneOnlyOnceTheThirdPlaceKnows`.
