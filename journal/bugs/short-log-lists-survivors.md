# A server that had dropped its log listed writes that had survived

**Found by** the developer of [an earlier fix](list-names-survivors-of-a-move.md), who left it as a known issue. A tester
of the operator's tools saw that its warning looked at only one entry.

**How it showed.** In 3 + 2, a write was acknowledged from escrow as the link broke. The main site went on alone, dropped
that part of its log, and was lost. The promoted site had the write, and the old one listed it.

**Cause.** The kept changes named each write's session, but only the log had its call's number.

**Fix.** From format 7 on, the changes have that number too. Before that, the list warns if any entry is missing.

**Tests.** `LastCopy.AServerThatHasDroppedItsLogListsNoSurvivor`.

**Cost.** About 6 bytes for each transaction in `changes/`. Readers of the feed aren't sent them.

**What stays.** A list is `INCOMPLETE` beyond the kept changes, which `LastCopy.AListIsWholeHoweverFarBehindTheHeirsWere`
shows as a known issue. A main site that never waits for its standby can take any number of writes while that is away,
and its disk is finite. So it must in the end either stop, or forget some.
