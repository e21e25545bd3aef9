# A new leader tested hundreds of costly deposits in one entry

**Found by** the tester of the bounds on hidden work. A regression from 0.6.0.

**How it showed.** 600 sessions each tested that 15 values of 1 MiB exist, with escrow open. When the leader was killed, a bystander's set waited 3.3 to 4.7 s, over 3 or 4 elections. 0.6.0 took 0.9 to 1.4 s.

**Cause.** Only a deposit that waited for its turn shut escrow. These waited for the four long scouts instead, and then weighed nothing. So hundreds were in escrow at any time, and the new leader applied them with no findings.

**Fix, in part.** A deposit that has to wait for a long scout shuts escrow too.

**Test.** `HiddenWorkInEscrow.DepositsThatQueueForLongScoutsShutIt`.

**Cost.** All writes go without escrow for a second after that.

## Still open

Escrow opens again after that second, and a burst is deposited before the leader can shut it. A crash just then still leaves the burst to one entry. No test shows this yet.
