# A leader whose disk was slow only to read kept the lead

**Found by** a tester.

**How it showed.** Each read of a table took a second, and so did each edit, while two sound voters stood by.

**Cause.** The test of a leader timed syncs and the applier, and reads run on other threads.

**Fix.** It also takes the age of the oldest read that is under way, so it sees one that hangs too.

**Test.** `TableReads.CountAsAWaitUntilTheyEnd`.
