# Going back to 0.8.0 after a crash leaves a gap in the feed

**Open.** **Found by** the tester of the fix to [long listings](long-listing-stops-writes.md).

**How it showed.** All servers crashed while a huge merge was being listed, and were started as 0.8.0. A position that was seconds old failed as `view_lost`, twice in two. A clean stop leaves no gap. 0.8.0 by itself has the same gap.

**Cause.** This release goes back to an older store, whose links it keeps in `fallback-*`, and lists the merge again. 0.8.0 knows nothing of that folder, and also leaves it on the disk.

**Fix.** None yet. The changelog says to start and stop such a server before going back. Making flushes wait until the upgrade is confirmed would end it, but bring the stall back until then.

**Test.** None.
