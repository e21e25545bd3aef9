# A time that came twice was not refused, if an earlier jump had skipped it

**Found by** the tester of the operator's tools. 0.8.0 has it too.

**How it showed.** All clocks jumped an hour ahead and were put right. A time passed. The clocks then went back 8 s, a backup was taken, and the time passed again. `--at` gave the second pass, with 8 s of later writes and no warning.

**Cause.** A backup [settles times that a jump had skipped](big-clock-jump-is-not-doubted.md). Any earlier jump over the time counted, also one that had been undone since.

**Fix.** A jump doesn't count once another setback has gone back before that time.

**Test.** `Moments.ButNotIfTheTimeHasSinceComeTwice`.

**Cost.** In that scene, the times between the two setbacks stay in doubt after a backup.
