# With two arbiters, the loss of one voter stopped all growth

**Found by** the third tester of the fixes to sites.

**How it showed.** There was a voter at each of three sites, and arbiters at two. With the third site off, writes were
refused once the arbiters' disks were nearly full. Nothing was lost.

**Cause.** Since [an earlier fix](arbiter-drops-the-third-copy.md), arbiters among five votes keep what three stores
don't have. The silent voter couldn't be made a replica, since no arbiter may be at one of only two sites of voters.

**Fix.** That rule only says where an arbiter is of use: commits need two sites either way. So it now binds operators,
and not the leader. Nor does it hold up an operator whose layout already breaks it, or neither of two such arbiters could
be removed.

**Tests.** `Sites.ArbitersBesideTheLastTwoVotersAreRelievedToo`.

**Cost.** As in other layouts, the lost voter needs `member set` when it returns.

**What stays.** A voter gets 30 s of silence first, so that a reboot costs no vote. An arbiter whose disk is nearly full
sooner refuses growth until then. It goes on refusing if one voter would be left, or fewer voters than arbiters.
The expected failures are `FullArbiter.KnownIssue*`.
