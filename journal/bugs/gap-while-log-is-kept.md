# An archive took one rebuilt server's word for a gap

**Found by** the second tester of the operator's tools.

**How it showed.** After a cut of a minute, 9 of 24 archives declared a gap, while two servers were keeping their log.

**Cause.** The patience and the count of tries ran from the start of the read, and were used up during the cut.

**Fix.** They run from the first answer that the log is gone, and at least half of the servers must say so.

**Test.** `AfterAnOutageOneServerThatLacksTheLogMakesNoGap` and `OneServerOfThreeNeverMakesAGap`.

**Cost.** An archive that can reach only a server that lacks its log waits for the others.
