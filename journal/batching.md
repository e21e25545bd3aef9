# Batching without delaying a lone request

**Problem.** A sync, a packet and a write to RocksDB each cost about as much for one request as for a hundred. But a serial
program feels every microsecond that its request waits for company.

**The rule.** No stage on a commit's direct path waits for more work. Each takes all that came while it was busy: a loop writes
once a turn to each connection, the leader makes one entry a turn, the log syncs all queued entries together, and the applying
thread joins entries into one write.

The method is that of [spinning](spinning.md). The variants were switches in a scratch build, and weren't kept.

## At the log

| One run each | Lone set, p50 µs | Sets/s, 1,024 sessions | Mix, 512 sessions |
|---|---|---|---|
| An entry for each input | 557 | 223,000 | 184,000 |
| An entry a turn, only one uncommitted | 573 | 215,000 | 208,000 |
| A fixed delay of 200 µs | 803 | 238,000 | 205,000 |

The delay costs a lone request all of its length, and its gain is within the noise. I expected an entry for each input to be far
worse, but the sync and the packet are shared all the same. In another batch, 1, 2 and 8 uncommitted entries carried 205,000,
206,000 and 213,000 sets/s. We keep an entry a turn and 8 of them, so that a request needn't wait out another's commit. I built no
variant of the agent's rule.

## At the store

With 4,096 sessions setting, the thread that fills RocksDB's memtable was 87% busy, mostly in its skip list. That was the limit.

| Entries joined into one write | Sets/s, 4,096 sessions | Mix, 512 sessions | Clinic at 600,000/s, p99 ms |
|---|---|---|---|
| 16 KiB | 197,000, 199,000 | 234,000, 245,000 | 3.6, 3.7 |
| 256 KiB | 237,000 to 269,000 | 224,000 to 275,000 | 3.0, 3.8 |
| 256 KiB, and memtables of 8 MiB flushed four at a time | 244,000, 291,000 | 248,000, 253,000 | |

We had chosen 16 KiB for fear that large batches would move all sessions as one convoy. They don't, and a large batch writes a hot
key only once. But 256 KiB of kills, or of reads from disk, could hold every reply for seconds. So `CommitSize` grows from 16 to
256 KiB only under a backlog, and falls back after one slow write. In six runs each, in turn with its parent, the median rose from
189,000 sets/s (173,000 to 226,000) to 241,000 (207,000 to 304,000). The memtable's thread was still the limit, until
[its skip list was replaced](memtable.md).

Smaller memtables may gain a little more. They give each seek more tables to merge, and I didn't measure that on a large database,
so the size stays. Huge pages for the heap changed nothing (193,000 against 196,000). RocksDB's insert hints gained about a tenth,
but I didn't establish that they are safe with range deletes in version 7.8.

**Write-behind** (fcbf781; its parent has none) gives the memtable a thread of its own. With 16 KiB batches, switching it off now
costs nothing: 201,000 sets/s against 196,000. With 64 KiB and insert hints it carried 216,000 and 220,000, against 187,000 and
169,000 without. It pays only once batches are large.
