# `LOCK`s timed out while later calls got the name

**Found by** two testers, of long waits and of crowds.

**How it showed.** Two clerks took turns at a chart, for half a second each. Of 20 users who gave it 20 s, 13 timed out, and up to 36 later calls passed each.

**Cause.** A run that would hold the name briefly waited as a claim, for the name to be free. It never was, since it passed from holder to queued waiter. Only one claim in 5 s was let into the queue.

**Fix.** [Berths](../berths.md), in the lock's own queue.

**Tests.** `LockWaits.HoldersThatTakeTurnsStarveNobody`, `ThoseWhoAreGrantedTogetherGoInTheirOrderAndBeforeALaterCall`, and `test_a_crowd_is_listed_and_goes_before_a_later_call`. `QueueWatch` checks the order in every simulated run.
