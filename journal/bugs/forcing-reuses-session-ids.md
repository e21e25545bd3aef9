# Session ids were given out again after a forcing

**Found by** the tester of the fixes to forcing and keys.

**How it showed.** The first new session had the id of one whose opening was lost, so `larch sessions end` of the old id ended a bystander.

**Cause.** The counter stayed where the surviving log ended. We had mended [the same in a restore](restore-reuses-session-ids.md), and missed this.

**Fix and test.** Ids leap [with the fencing numbers](forcing-reuses-fences.md), and the same test shows it.

**Cost.** After a forcing, ids have 15 digits, and take about five more bytes in each message.
