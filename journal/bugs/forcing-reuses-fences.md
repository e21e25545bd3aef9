# Fencing numbers went back after a forcing

**Found by** the tester of the fixes to forcing and keys.

**How it showed.** The history that `force-verified` lost had a change of leader. The next holder of a lock got a number that an earlier holder had.

**Cause.** A forced term skipped 2^24 numbers, like any other, but the lost history may have had any number of terms.

**Fix.** The forced term is a time, so its first entry leaps by the same code and scale as a restore. That needs a sound clock on the operator's machine. If the time gives no rise, the leap is 2^40.

**Test.** `test_fences_and_session_ids_rise_beyond_those_that_a_forcing_lost`.

**Cost.** After a forcing, fencing numbers are beyond 2^53.
