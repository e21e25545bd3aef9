# The archive took a loss of writes for a gap

**Found by** the tester of the fixes to disks and backups.

**How it showed.** The archive was down from a forced election until every server had been rebuilt. It then reported a gap and carried on, in the folder with the only copy of the lost writes.

**Cause.** With no entry left to compare, it took the histories to be one.

**Fix.** Before it crosses a gap it compares terms. A lower one shows a return to old disks, and a leap shows a forced election. It stops at either.

**Test.** `AfterAGap.TheArchiveStopsIfTheTermShowsALoss`.

**Cost.** It also stops if a forced election in the gap lost nothing, since it can't tell.

**Not cured.** A cluster that went back to old disks, has reached the archive's term again and has dropped that log holds no sign of the loss. No restore joins the two histories across the gap, the gap is reported, and the earlier log stays until `--keep` retires it as usual. That deletes the only copy of the lost writes, with no word of a loss. But a majority on old disks is outside the specification, so it stands as a limit. The tester of the later fixes to backups agreed.
