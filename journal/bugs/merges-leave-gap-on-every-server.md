# Large merges left the same gap in every server's feed

**Found by** the tester of rights and the feed. Its other causes were known issues.

**How it showed.** After 24 merges of 10 million nodes, a position of some seconds ago was "too old" on all servers.

**Cause.** The keeper of changes never made anybody wait, and trusted another server to fill its gaps. But its reasons
follow from the log, so they strike all alike: a merge's pin was revoked, 256 MiB piled up, or a flush or a stop would
not wait over 3 s for a listing. A failed write dropped a second of changes, and a tight disk all but 8 MiB.

**Fix.** The store is never durable beyond the kept changes, and none is dropped.

- A flush ([at first](long-listing-stops-writes.md)) or a stop waits for the keeper, the applier waits at 256 MiB, and the keeper's pins are never revoked.
- The leader [holds back merges and slows writes](listing-merges-stops-cluster.md) before it comes to those waits.
- A write that finds the disk full is tried again. Any other failure stops the server, whose restart makes the changes
  again. So does a full disk once writes would have to wait for it.
- The changes keep 2% of the disk however full it is.
- A piece out of order, which was never seen, aborted the server. It now leaves a gap, which readers are told of.

**Tests.** `HaveNoGapThoughTheyComeFasterThanTheyAreWritten` and the two after it,
`OnlyHugeMergesWaitForAFeedThatLags`, `TheFeedKeepsAShareOfAFullDisk` and
`test_servers_that_stop_while_large_merges_are_listed_leave_no_gap`.

**Cost.** A program that merges and kills again and again now runs at the pace of the listing. Backups, rebuilds and
stops wait for it too. A full disk refuses writes up to 2% sooner.

**Not chosen.** Making a gap again from the log needs a second store as of before the merge, and under a steady load
would never catch up.
