# The feed's shelf filled every disk

**Found by** the tester of [the fix for long listings](long-listing-stops-writes.md), which caused it.

**How it showed.** During the listing of 20 million nodes, some thirty merges of 50 MB stopped all three servers with full disks, and again at each restart.

**Cause.** Smaller merges were listed onto the shelf with no bound, also once the disks refused writes.

**Fix.** The shelf takes no more than the feed's files may. What doesn't fit waits in memory, and slows writes as it used to.

**Tests.** `Keeper.ItShelvesNoMoreThanItsRoom`.

**Cost.** A listing that outlasts that room can still stop the appliers until it ends. `Keeper.KnownIssueWritesAreNotSlowedThoughAListingOutlastsTheShelfsRoom` is the expected failure.
