# Each kill of a spanning global stored the later sets again

**Found by** the tester of the fixes to moving in.

**How it showed.** 20,600 updates became 6,020,600.

**Cause.** The first fix added the survivors after every kill.

**Fix.** They are added once, at the end of the batch.

**Tests.** `test_many_kills_do_not_multiply_the_sets_that_survive_them`.

**Cost.** None.
