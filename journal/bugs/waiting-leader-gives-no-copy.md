# The last resort never ended if an heir needed a copy

**Found by** a tester.

**How it showed.** With the main site, the tiebreaker and one standby disk lost, the promoted leader stayed `waiting` for ever.

**Cause.** Going on alone needed the emptied heir, whose copy needed a leader that served.

**Fix.** A copy needs only an elected leader.

**Test.** `Status.AWaitingLeaderCountsOnlyForCopies`.
