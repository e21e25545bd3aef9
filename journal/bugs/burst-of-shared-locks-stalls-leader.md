# A burst of shared locks on one name unseated the leader

**Found by** the developers, in the control of [another measurement](readers-pass-every-list.md).

**How it showed.** 10,000 sessions asked for `^X` shared at once, with escrow open. A bystander waited 0.7 s, and the leader changed. In 0.6.0 it waited 0.24 s.

**Cause.** For each call that wants a receipt, `UnappliedAccesses` looked up every unapplied shared lock on the name, on the leader's own thread. Only a conflict cut that short, and sharers have none.

**Fix.** The search runs from the latest call back, and now ends once no earlier one can change its result. Sharers that can't wait don't await each other, so after 64 of those the next is awaited, and with it all earlier ones.
Awaiting more only makes a receipt later. The bystander now waits 0.02 to 0.04 s, and the leader stays.

**Tests.** `UnappliedAccessesTest.EachOfABurstOfLocksLooksAtFewOthers` fails if the search goes on. `ASharedLockAwaitsOneThatMayWaitBehindAnyNumberThatMayNot` guards the other side.

**Cost.** Beyond 64 unapplied shared locks on one name, one with a timeout of zero may wait for its commit.
