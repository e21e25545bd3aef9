# A burst of merges that copied nothing holds up everybody (open)

**Found by** the developers, from a reading of the scout. 0.6.0 has it too.

**How it showed.** 3,000 sessions each made 5 merges from missing nodes that lay between documents of 1 MB. A bystander waited 2.9 s, and 3.8 s in 0.6.0. No leader changed.

**Cause.** A merge weighs only what it copies, but its seek also unpacks the neighbours of its source. `set_piece` on the same nodes delayed nobody.

**Tried, and undone.** A small merge also weighed as much as its scout's time, as conditions do. The bystander then waited 0.4 s, and the burst took 14 s in place of 6.
But a busy machine slows scouts too, and [ordinary merges then waited behind all large writes](small-merges-join-large-writes.md). That takes a commoner load than this bug does.

**Left to try.** The same weight, with a queue of its own for light work, which waits only for other light work to apply. Cordons depend on who takes turns, so it is no small change.

**Test.** `HiddenWork.MergesOfNothingTakeTurnsIfTheirScoutsWereSlow`, an expected failure.

**Rejected.** Timing every scout. It would have slowed `set_piece` and increments on a busy machine, for no gain.
