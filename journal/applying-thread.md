# Work taken off the applying thread

**Problem.** At 800,000 clinic requests/s a follower's applying thread used up to 88% of a core, and a slow follower fell a second behind.

**Method.** The machine was busy (a load of 17 to 55 on 32 cores), so two builds ran as the two followers of one cluster, and applied the
same entries at the same time. The database had 260,000 patients, the servers 8 GiB each, and the load 40 agents and 60,000 sessions.
Figures are a thread's CPU time in µs for each write or lock call, renewals included. Afterwards `larch verify` found the replicas equal.

## Where the time went

Release 0.2.0, from `perf`, at 300,000 requests/s and 11 µs a write:

| Share | What | Now |
|---|---|---|
| 25% | Writing to RocksDB: most batches were under the 64 changes that the store's writer took | It takes those of 8 or more |
| 16% | Gets in RocksDB's files, for the increment of a patient's counter | Other threads read ahead, and `storage/foresight.cpp` keeps the values |
| 13% | Finding each session's row among the ledger's changed rows | The session remembers its place |
| 7% | Cache misses on sessions | An entry's sessions are fetched together |
| 7% | Locks | As before |

Only the leader had read ahead, so a follower with a database larger than memory made every disk read in turn. Now each server reads ahead
from what it writes to its log, and from what it replays.

## Result

| Requests/s | Applier, before | After | Store's writer, before | After | Prefetchers, after |
|---|---|---|---|---|---|
| 300,000 | 11.6 | 6.4 | 2.8 | 3.9 | 5.3 |
| 300,000, another run | 13.3 | 8.1 | 3.8 | 4.4 | 5.3 |
| 600,000 offered, 42,000 writes/s carried | 11.7 | 6.6 | 3.4 | 3.4 | 4.3 |
| 80,000, with 6,000 sessions | 23.1 | 14.2 | 0.6 | 4.9 | 10.0 |
| `bench set`, 32 sessions | 15.5 | 12.4 | 0 | 6.2 | 0 |

So under the clinic the thread does about 40% less. The three together use 5% less to 8% more at high loads, and a fifth more in the last two rows.
That is why reading ahead is on only while the thread is busy and its reads are slow, or reach the disk. In the fourth row it was the crowded machine that turned it on.
This machine could not carry 800,000 requests/s.

## Wrong turns

- **No prefetch had ever run.** After sessions were prefetched, the miss on them stayed at 7%. GCC 12 had removed each loop of
  `__builtin_prefetch` as having no effect, in the memtable and the hot store too. An empty `asm volatile` keeps them. That
  took the thread from 6.9 to 6.3 µs.
- The first `Foresight` kept a value until its key was written, even if the read had come too late. Looking through what was left over
  took about 9% of the thread. Values now go with their entries.

Not built: letting a follower gather some milliseconds of entries. It would save wake-ups, but more of its drafts would be stale.
