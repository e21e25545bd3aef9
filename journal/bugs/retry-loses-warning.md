# A conflict used up a dead holder's warning

**Found by** the tester of the clients.

**How it showed.** The first try was warned, repaired the chart and met a conflict. The second was not warned, and committed over the half-written order.

**Cause.** The cluster takes a warned holder's unlock to mean that the repair is done. A failed try unlocked like any other, even before its verdict.

**Fix.** Only a commit ends a warning. Any other end of a try or a level sends `RestoreWarning` before its unlocks, and so does a close in mid-try.

**Tests.** `BlockEndings.OnlyACommitEndsAWarning`, `AnUndoneLevelLeavesTheWarningThoughTheRestCommits` and `SoDoesACloseInMidTry`.

**Cost.** A warned try's unlocks wait for its verdict. After `outcome_unknown`, the next holder may be warned needlessly.
