# A leader whose syncs took 1 to 3 s stayed if it couldn't hear one follower

**Found by** the tester of the core, as a gap in [the fix for a hung leader](hung-leader-stays-behind-cut-link.md). Every write took 5 s, though the followers were a sound quorum.

**Cause.** That fix guessed that a silent follower was alive only once a single sync had taken 3 s.

**Fix.** A follower tells the leader who has polled it. A silent follower that polls is alive, so the leader counts it as quick from the first stall.

**What failed.** Adding up a run of shorter stalls. Beside a dead follower that costs a needless election each minute, which `ALeaderWhoseSlowDiskEveryQuorumNeedsStays` rightly forbids.

**Test.** `SlowDisk.ALeaderWhoseSyncsAllStallBrieflyLeavesThoughItCannotHearOneFollower`.

**Shorter syncs** have [a rule of their own](subsecond-leader-stays-behind-cut-link.md).

**What stays.** A follower that hears the leader, and only can't be heard, polls nobody. There the 3 s still apply, and shorter stalls only slow the writes.

**Cost.** One byte in each reply to an append.
