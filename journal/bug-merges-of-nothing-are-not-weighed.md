# A burst of merges that copied nothing held up everybody

**Found by** the developers, from a reading of the scout. 0.6.0 has it too.

**How it showed.** 3,000 sessions each made 5 merges from missing nodes that lay between documents of 1 MB. A bystander waited 2.9 s, and 3.8 s in 0.6.0. No leader changed.

**Cause.** A merge weighed only what it copies, but its seek also unpacks the neighbours of its source. `set_piece` on the same nodes delayed nobody.

**Fix.** A small merge also weighs as much as its scout's time, as conditions do. The bystander now waits 0.4 s on a busy machine, for the light work that may be logged at once.

**Test.** `HiddenWork.MergesOfNothingTakeTurnsIfTheirScoutsWereSlow`.

**Cost.** That burst takes 14 s in place of 6. Small merges take turns once their scouts' times add up to 128 ms unapplied, also if a busy machine slowed the scouts.

**Rejected.** Timing every scout. It would have slowed `set_piece` and increments on a busy machine, for no gain.
