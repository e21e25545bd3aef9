# A leader with a hung disk stayed if it couldn't hear one follower

**Found by** the tester of the fixes to links and slow disks. It came with [the fix for slow disks](slow-disks-stop-all-writes.md), and was never released.

**How it showed.** The link between the leader and one follower was cut, and then the leader's disk hung. Nothing was answered for as long as that lasted, though the two followers were a sound quorum.

**Cause.** `stalls_alone` counted only the followers that the leader heard. The one that it heard kept its promise to the leader, and so refused the other's polls.

**Fix.** A leader can't tell a dead follower from one that is cut off, except by leaving. So once a sync has taken 3 s, silent followers count as quick.
A server tries this at most once a minute. Otherwise, beside a dead server, a disk whose every sync takes that long would end each term before its first commit.

**Tests.** `SlowDisk.ALeaderWhoseDiskHangsLeavesThoughItCannotHearOneFollower` failed before. `ALeaderThatLeftInVainForADeadFollowerStaysTheNextTime` guards the other side.

**Cost.** The new leader comes 2 s later than in 0.6.0, and up to a minute later if the same server leads and hangs again within that minute. Beside a dead server, a sync of over 3 s costs an election, and reads stop until then.

**Later,** the follower in the middle came to [tell the leader that the other is polling](slow-leader-stays-behind-cut-link.md).
