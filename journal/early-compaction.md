# The store rewrote itself after every flush

**Problem.** While looking for [a slowdown](slow-hosts.md) we recorded RocksDB's counters each second, at the clinic's peak. Every 45 s a server flushed
11 MB, and then compacted 1.3 GB: the whole database. Just after each such compaction, a bare echo to that machine took up to 80 ms.

**Cause.** A table was marked for compaction if it had a run of 60,000 deleted keys. That was meant for queues. But [the journal](session-journal.md)
deletes a key for each commit, 2,000 a second, so every flushed table was marked. It also spanned all keys, so it overlapped everything on its way down.
Short runs never saw a flush, and the [large database's](../docs/sizing.md) write buffers were too small to hold such a run.

| Option | Verdict |
|---|---|
| Mark nothing | Not built. A start reads the journal, and would step over as many tombstones as a level can hold. |
| Mark by the share of deletes alone | Not built. Sets of a few hot keys leave a table that is nearly all the journal's deletes, and still wide. |
| `SingleDelete` for the journal | Not built. Every layer of the store would need a third kind of change, and queues would remain. |
| **Give the journal its own tables, and mark only a compaction's output that is nearly all deletes** | Chosen (fbd49c5; its parent has the old rule). |

| 300 agents on 75 machines, one run each | Seconds | Compacted | Echo from follower to leader: worst p99 of 15 or 20 s | Save p50, p99 |
|---|---|---|---|---|
| Before | 300 | 26 MB/s | 49 ms | 44, 69 ms |
| After | 420 | 2.0 MB/s | 2 ms | 46, 69 ms |

So it spares the disk and a core for a quarter of the time, but a save's p99 over a whole run didn't move: too few saves met a pause.
The old code also did no worse on disks capped at 125 MiB/s, which we had expected to hurt.

**The pauses come from freeing memory.** With Larch idle, deleting 1.3 GB of cached files stopped these virtual machines' networks for about 0.2 s in all,
and up to 116 ms at once. They hand free pages back to their host. Spreading the deletes over 20 s changed nothing, so the store doesn't pace them.
At 800,000 requests/s large compactions are still needed, and we saw pauses of 0.3 and 0.6 s there.

**What failed.** The first version let RocksDB move a lone flushed table down a level uncut, and it then rewrote everything as before. The test caught that.
