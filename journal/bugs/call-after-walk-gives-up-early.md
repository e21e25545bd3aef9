# After a walk, a call gave up long before the session's timeout

**Found by** the tester of the record.

**How it showed.** With a timeout of 4 s, a program's only call raised `OutcomeUnknown` after 0.1 s.

**Cause.** The one clock ran from the walk's hidden `CloseView`.

**Fix.** The clock starts again when a call is made and the program has no other unanswered. So it does when a loop begins to wait for a page that was read ahead. Such a page is asked for again if it timed out with nobody waiting.

**Tests.** `GivingUp.TheLibrarysOwnRequestUsesUpNoneOfALaterCallsTime` and `WalksInAnOutage.*`.

**Cost.** None.
