# An address moved to a clone and back

**Found by** the project itself, whose journal of doubtful disks left it open.

**How it showed.** The clone acknowledged a write with the leader. The leader crashed, the first machine got its address back, and it helped elect a leader without the write.

**Cause.** The first machine's witness knew nothing of what the clone had promised.

**Fix and cost.** [The roll](repointed-name-two-leaders.md). The remaining follower's witness says that the first machine is barred, so the election waits for the crashed server.
The barred disk counts as one that has lost data, so neither a unanimous election nor `force-verified` takes it for whole.

**Test.** `Admission.NorCanItOnceItsAddressIsBackFromACloneAndAllHaveRestarted`.
