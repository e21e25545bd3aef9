# With every disk slow, nothing was answered

**Found by** the tester of the recorded history.

**How it showed.** With syncs of 0.6 to 0.9 s everywhere, each leader gave up after 1.1 s, before it had answered anything. The simulator then showed that with syncs of over a second nobody could be elected.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A write was timed from when it was queued, so for up to two syncs. | It is timed from the end of the one before. |
| A leader left after a second, though nobody could do better. | It leaves only if a quorum of followers is four times as quick. |
| Votes counted for a second, and a vote must be synced first. | Later ones count too, if the voter is verified or its start answered the poll. |
| A voter's patience ran out while its vote was being synced. | It begins again when the vote leaves. |
| A transfer had 300 ms for the target to sync the whole log. | It also gets twice the target's usual time, up to 3 s. |

**Why a late vote is safe.** The second is there so that a start which [forgot a vote](../doubtful-disks.md) can't complete an election older than itself. A start that answered the poll is older than the election. A verified server never had to wait.
And a vote that was cast in time but arrives late makes the same leader as one that won in time and was then paused.

**A wrong turn.** We first meant to count a follower as quicker only if it had synced more than the leader. But one that is behind may be waiting for entries from the leader's hung disk.

**Tests.** `SlowDisk.*`, from `ALeaderStaysAndAnswersHoweverSlowAllDisksAre` on. `AForgottenVoteCannotCompleteAnOlderElection` is unchanged.

**Cost.** A leader whose disk hangs stays for up to eight of its followers' syncs, if that is over a second. A transfer to a slow disk holds up writes for longer.
