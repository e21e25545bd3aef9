# A backup settled nothing if the dates wavered as clocks were put right

**Found by** `test_times_that_all_clocks_skipped_or_repeated_are_refused`, once, on a busy machine.

**How it showed.** All clocks had been an hour ahead, and were put right one by one. A time after the next backup was still refused.

**Cause,** inferred from the refusal's bounds. The log's dates went back, ahead again, and back for good. The second leap passed for the correction of clocks that had been behind, which no backup settles.

**Fix.** A leap that skipped the time, and was itself followed by a setback before the backup, is no such correction.

**Test.** `Moments.EvenIfTheDatesWaveredOnTheirWayBack`.

**Cost.** None.
