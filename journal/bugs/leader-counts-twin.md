# A leader that was put back counted its entry's twin

**Found by** the fixer of consensus, from a tester's lead. It needs [a snapshot of memory](k31-snapshot-of-memory.md), which the promises exclude.

**How it showed.** A leader that was put back made a second entry with an index that it had used. A follower answered a heartbeat before it saw that entry, and the leader committed it, on one disk.

**Cause.** An acknowledgement named only an index.

**Fix.** It has the entry's checksum too, and the leader ignores one that differs. As in an `Append`, that covers one payload alone, so a later entry that is alike in both logs still hides a twin.

**Test.** `SnapshotOfMemory.ItDoesNotCountTheFollowersEntryAsItsOwn`.

**Cost.** Up to five bytes in each `AppendReply`.
