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

## The state machine alone

These are from `build/apply_bench`, as recorded in 7a3edc6, and have not been repeated since state format 4.

Each figure is the median of three runs on a 32-core AMD EPYC virtual machine that was busy with other work (load
19 to 29). Runs differed by up to 1.8 times. Each starts from an empty store with 1 GiB of memory and lasts 5 seconds,
but for the merge, so none includes a disk read or steady compaction. Values are 70 bytes. In the first three rows the files were in memory.

| Case | Work | Result |
|---|---|---|
| `scattered-1000` | Sets from 1,000 sessions, uniform over 200,000 charts, 1,000 a commit | 582,000/s |
| `scattered-100` | The same, 100 a commit | 419,000/s |
| `saves` | Atomic groups of 19 sets and an increment, 100 a commit | 46,000 groups/s |
| `merge` | Sets in key order | 1,340,000/s |
| `merge` | Committing a merge of 10 million nodes | 0.6 ms |
| `merge` | Copying it | 910,000 nodes/s; the longest step took 4.2 ms |
| `renewals` | Renewals of 60,000 sessions, 120 a commit | 1,800,000/s |
| `renewals` | Loading those sessions at a restart | 0.5 s |
| `ticks` | Commits of an empty entry | 169,000/s |
| `locks` | Locks and unlocks that meet no other | 540,000/s |
| `hot-10`, `hot-5000` | Handovers of one lock among 10 sessions, and among 5,000 | 364,000/s and 182,000/s |
