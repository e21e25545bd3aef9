# A new leader tested hundreds of costly deposits in one entry

**Found by** the tester of the bounds on hidden work. A regression from 0.6.0.

**How it showed.** 600 sessions each tested that 15 values of 1 MiB exist, with escrow open. When the leader was killed, a bystander's set waited 3.3 to 4.7 s, over 3 or 4 elections. 0.6.0 took 0.9 to 1.4 s.

**Cause.** Only a deposit that waited for its turn shut escrow. These waited for the four long scouts instead, and then weighed nothing. So hundreds were in escrow at any time, and the new leader applied them with no findings.

**Fix.** A deposit that has to wait for a long scout shuts escrow too. But a burst is deposited before the leader can shut it, so the replay is bounded as well.
From format 5 a preview gives up once a group's conditions have read 64 KiB, so such a group is never told. A replay stops at the same byte, with `retry`, and the client sends the group again.
A told group reads the same values in both, since no conflicting write can come between. A deposit of 0.6.0 is replayed before the format is raised, and so in full.

That still leaves each group one long value. And the test of a missing node reads nothing that a replica can count, though its seek may unpack a long neighbour.
A keeper's 256 KiB could hold over 10,000 of those, so it now holds at most 1,024 conditions.

**Tests.** `HiddenWorkInEscrow.DepositsThatQueueForLongScoutsShutIt`, `AKeeperHoldsFewConditions`, `HiddenWork.ARecoveredDepositIsDroppedAtItsFirstLongValue`, `ButNoDepositIsDroppedThatCouldHaveBeenTold` and `OldEntries.RecoverADepositThatReadsMuch`.

**Cost.** All writes go without escrow for a second after such a queue. A group that tests a value of over 64 KiB takes two round trips. So does one that finds a keeper's 1,024 conditions taken.
At worst a replay still unpacks 1,024 values of 1 MiB for each keeper, where the tester's took 9,000.
