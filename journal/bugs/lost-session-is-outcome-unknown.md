# After a promotion, a young session got `outcome_unknown` in place of `expired`

**Found by** a tester.

**How it showed.** An M process whose opening the standby had missed was told that its session was long forgotten.

**Cause.** The new history knew no such session, and the client takes that to mean one that ended an hour ago.

**Fix.** From format 9 the table of sessions remembers which ids the last 16 epochs skipped, and answers `expired` for those.

**Test.** `LostSession.IsExpiredAndNotForgotten`.
