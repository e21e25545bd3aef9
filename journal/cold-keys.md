# Reads that the applier must not make

**Problem.** An increment reads its old value, and a kill reads its subtree, on the one thread that applies the log. On 2 TB that is six to eight reads
for a key. At 1 ms each, one legal group of 4,000 increments froze every write for 47 s. The leader meanwhile handed over 45 times, to followers that were stuck in the same entry.
Four threads did read ahead, but each took whole entries, so one of them only walked beside the applier.

**Method.** Three servers on phantom tables: sparse files that a preloaded library serves from four real tables, as 2 TB in four levels. It adds 1 ms to each read.
`memory` was 4 GiB, without the page cache. A bystander sets one node every 2 ms. These are single runs on 32 cores with a load of 25 to 75, so trust the counts over the waits.

| | 0.7.0 | Now |
|---|---|---|
| The bystander's longest wait: one group of 1,000 increments | 9.1 s, and 9 elections | 0.05 s |
| Of 1,000 kills | 5.6 s, and 4 elections | 0.07 s |
| Of 4,000 increments | 47 s, in an earlier run | 0.16 s |
| Reads by the leader's applier, for the 1,000 | 6,032 | Under 20 |
| Single increments a second, from 64 sessions | 168 | 5,600 to 9,100 at a load under 50, and 2,100 to 5,200 above 60 |
| The bystander's p99 beside those | 510 ms | 4 to 39 ms |

| Option | Verdict |
|---|---|
| Read each key apart, on 64 threads, after logging | Tried first, alone: 2,500 increments a second, and 1,000 in a group held others for 0.3 s. But the wait still grows with the request, to 10 s for 100,000 keys. Followers do this. |
| Keep the values that were read, for the applier | No eviction could undo it. But every write would have to keep that copy right, and kills need more than values. |
| Ask RocksDB on the core thread whether the key is cached | Saves a hand-over, but spends microseconds on the thread that limits the leader. |
| Have the scouts do it | A scout goes through one request in order, since it weighs it. |
| **Hold the request outside the log while its keys are read** | Chosen. It is a stage in front of all else, so to the rest it is only a slower network. |

**When.** While all is in memory, a hand-over would cost a short request more than it saves. So one of up to 16 reads passes, unless a read of a table reached the disk in
the last 10 s. The clock alone can't tell that from a lost core, so a slow read is confirmed by the kernel's count of blocks. A key that was warmed in the last 250 ms passes too, for counters.

**Order.** Requests take turns at the threads, a key at a time, so a bystander's increment doesn't wait for a batch job. Entries go strictly in order, since the applier needs the first one first.
We made that change to cure a follower that was 35 s behind. It was the wrong guess: after a pause of 4 s, a follower caught up in 1.6 s before it and 1.3 s after.

**What failed.**

- The cause of those 35 s was that the warmers read through `WriteBehind`, where a cursor waits for the batch that is being written. That was the very batch whose kills
  they were to read. The leader looked perfect, and only counts of reads by thread showed the follower making all 30,000 alone. Reading the store directly left it 500, and 0.4 s behind.
- Warming stopped once an entry had applied. But kills are read later, as the batch is written. And a transaction's part applies without reading at all, so the state machine now announces its keys at the commit.

## The largest transactions

These still hold others up, by their computing and no longer by their reads. At a load of 50 to 65:

| In one transaction | The bystander's longest wait |
|---|---|
| 20,000 cold `set_piece` | 2.6 s |
| 20,000 cold kills | 2.2 s, and 0.7 s with the limit below |
| 100,000 cold kills | 4.0 s with that limit |

A kill's seeks cost the store's writer about 100 µs even when all is cached. So once a write has spent 250 ms on them, the rest go by range deletes, which read nothing.
And 100,000 cold keys fill more than 4 GiB of cache, so the first are gone before the last arrive. Keeping the values would cure that, and has not been built.

## Merges of nothing

15,000 merges of missing sources held a bystander for 1.8 s. To learn that a span is empty, a seek unpacks the next value, here 1 MB, and those didn't fit in the cache.
Weighing merges by the clock would make ordinary ones take turns with large writes. But each merge has a scout, and the store already remembers the runs
of deleted keys that scouts cross. It now also remembers that nothing lies between the last node and the span's end. The applier then reads nothing: 0.01 s, by this change alone.
A follower has no scouts, and still unpacks them.

## Handing over

A stalled leader now hands over only to a follower that has applied all that the leader had given its own applier a second before. Merely being further on is not enough,
since two servers that are stuck in one entry report different indexes if they cut their batches differently.
