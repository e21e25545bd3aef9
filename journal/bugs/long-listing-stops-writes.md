# A long listing for the feed slowed writes, and then stopped every logged call

**Found by** the fixer of [listing-merges-stops-cluster](listing-merges-stops-cluster.md). [The fix of the feed's gaps](merges-leave-gap-on-every-server.md) caused it.

**How it showed.** While a huge merge was listed, heavy writes fell to 50 KB/s. After minutes of that the memtables were full, and the appliers stopped until the listing ended.

**Cause.** A restart makes changes again only from where the store stands, so no flush might pass the feed. Later changes also waited in memory, up to 256 MiB.

**Fix.** Both now wait on the disk.

- A flush waits 250 ms. Then it first makes a *fallback*, of links to the store's files. Until the feed has caught up, the store counts as durable only so far, and a start goes back there. To the rest of the server, that flush has not happened yet.
- Behind a huge merge, a second thread writes the later changes to a nameless file, and lists the smaller merges among them.

**Tests.** `FlushesPassALaggingCompanionAndOnlyThenDoesARestartGoBack`, `ItTakesAnyAmountWhileAHugeMergeIsListedAndKeepsItAllInOrder` and `test_stores_are_flushed_while_merges_are_listed_and_a_crash_then_leaves_no_gap`.

With 64 MiB of memory and a stream of merges of 3 million nodes, a writer that offered 5 MB/s fell to 0.6. It now gets 4.9 (one run each, on a crowded machine).

**Cost.** During a listing the log isn't trimmed, and a crash replays all of it. Each large merge's first 262,144 nodes are read twice, and a change reaches the feed up to 4 ms later. At first [0.8.0 ignored a fallback](going-back-leaves-gap-in-feed.md).

**Left.** A flush still waits if the disk has no room for a fallback, or if unlisted merges and views pin more memtables than the server has `memory`.

**Not chosen.** A gentler pace would only put off the stop, and 50 KB/s is an outage already.
