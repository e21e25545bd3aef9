# Clocks that were briefly ahead deleted the feed and the kept log

**Found by** the tester of the operator's tools.

**How it showed.** The servers' clocks were two days ahead for five seconds. A position a minute old was then too old, and a stopped archive got a gap.

**Cause.** `Files::trim` and `KeptLog::trim` compared each file's date with the time of day. Nothing else deletes by it.

**Fix.** Both ask `FileAge`, which counts only the time that this process has seen pass, by the boot clock. A file that is found at a start is counted from then. Its date can't be used even once, since a server restarts for a leap, and would read the dates just while the clock is wrong. The gauges still use the dates.

**Tests.** `KeptChanges.GrowOldByTheTimeThatPassesAndNotByTheTimeOfDay`. `LogTest.KeptSegmentsOutliveAStartUntilTheyRotOrAreTooOldOrTooMany` demanded that a backdated file go. It now demands that it stay, and that all go once 30 hours have passed.

**Cost.** After a restart, files stay up to 30 hours longer. On a server that restarts more often than that, only their share of the disk bounds them.
