# A hung follower kept a leader in office that could never commit

**Found by** the tester of the fixes to consensus. Of five servers, the leader was cut from two, and a third's syncs hung. No write was answered, though the fourth reached every server.

**Cause.** The hung follower still answered heartbeats, so the leader heard a quorum. The rule for stalls looked only at the leader's own disk.

**Fix.** The leader times its commits, whichever disk they wait for. After a second of late ones, it leaves if some quick follower would have a quorum, counting the silent servers that poll that very follower.
A dead server polls nobody, and an unverified poller isn't reported, so neither moves the lead. The try shares the limit of one a minute.

**Care taken.** Polls that only the slow follower hears don't count, or the lead would go to a slow disk and bounce. The leader first sends its whole log to the follower, which may need its vote.

**Tests.** `SlowDisk.ALeaderThatNeedsAHungFollowerLeavesForOneThatHearsMore`, and `ALeaderStaysIfOnlyASlowFollowerHearsMore` for the other side.

**What stays.** A follower that hears the leader, and only can't be heard, polls nobody, and so looks dead.

**Cost.** A few comparisons in each of the leader's polls. If a poller's own disk is slow, or it can't hear the follower, each server may cause one needless election a minute.
