# A very slow disk beside a dead server never committed

**Found by** the fixer of consensus, from a tester's lead. [An earlier fix](hung-leader-stays-behind-cut-link.md) brought it, and no release had it.

**How it showed.** With one of three servers down and syncs of 35 s on the leader, no write was answered in 400 s.

**Cause.** A stalled leader leaves once a minute, in case a silent follower can do better. The rest of the sync, the vote and the term's first entry took over a minute, so it left again before each commit.

**Fix.** The minute begins when that server next commits, or follows a leader.

**Test.** `SlowDisk.AQuorumThatNeedsAVerySlowDiskStillCommits`.

**Cost.** If it left in vain, is elected again, and its disk hangs before the first commit, it doesn't leave for a follower that it can't hear.
