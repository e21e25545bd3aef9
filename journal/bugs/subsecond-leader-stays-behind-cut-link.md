# A leader whose syncs took under 1 s stayed if it couldn't hear one follower

**Found by** the tester of the fixes to consensus. With syncs of 0.9 s every write took 1.75 s, though the followers were a sound quorum.

**Cause.** The news of a poll was used only once a single sync had taken 1 s. The disk watch calls a sync late only if the commit came without it, and here every commit needed it.

**Fix** and **cost** are those of [the hung follower](hung-follower-holds-cut-leader.md).

**Test.** `SlowDisk.ALeaderWhoseSyncsTakeUnderASecondLeavesThoughItCannotHearOneFollower`.
