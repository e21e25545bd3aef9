# One wrong clock of three cut a restore short

**Found by** the tester of the operator's tools.

**How it showed.** The keeper's clock was an hour ahead, and the leader hung. For the next hour, `recover --at` exited 0 with the state at that failover.

**Cause.** A keeper dates a deposit by its own clock and its leader's. Once its election timer had run out it knew no leader, but still took deposits, and dated them by its own clock with no doubt.
The search for a moment stops at the first write that is surely later.

**Fix.** A keeper takes no deposit that only its own clock would date. The request then waits for its commit. Such a deposit seldom helped, since the leader's receipt is needed too.

**Tests.** `test_a_keeper_that_has_given_up_on_its_leader_dates_nothing_by_its_own_wrong_clock` in `tests/rig/test_moments.py`, and `WallClocksTest.AFollowerDatesNothingByItsOwnClockAlone`.

**Cost.** A write waits for its commit while the keeper has lost sight of a leader that still works.

**What failed.** My first test cut the leader off from the keeper, and passed on the old code. I didn't find out why. Pausing the leader shows the bug.
I also weighed dating deposits by every voter's clock, but a follower seldom hears the third.
