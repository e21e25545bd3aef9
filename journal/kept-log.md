# A day of log, outside Raft

**Problem.** At the clinic's peak Raft's 256 MiB of old log last five minutes. A server that was away for longer wanted all 2 TB, and as much free room.

| Option | Verdict |
|---|---|
| Copy only the ranges that changed | Seven minutes of saves touch about 99% of the last level's tables. |
| Raise Raft's limit to 80 GB | Raft holds 24 bytes for each entry, and the log's index 40 for each sync. At the measured 1,200 entries a second that is up to 7 GB a day. Each segment holds a descriptor, and a start reads them all: two minutes at 690 MB/s. One bad frame would cost the server its vote. |
| **Keep retired segments, and let the returning server pull them** | Chosen. |

A retired segment is renamed to say which of its entries were committed. A start only lists the names: 20 ms of CPU for 80 GB, and 126 ms for 512 GiB, with sparse files. It is indexed when somebody reads it.

To Raft, catching up is a fetch of a snapshot. The host applies the entries straight to its store, flushes it, and reports the new position. So consensus didn't change, a crash midway is the known case of a store
that is ahead of its log, and the leader does none of the work. The server keeps no copy of what it fetched. Gaps are harmless, since a majority logged each entry and every member is asked. Rot is just one more gap.

| Safeguard | Its planted bug |
|---|---|
| A source gives only what is committed and synced. | `serve_uncommitted_log` |
| Each piece begins with the store's own entry, whose term must match. A copy would overwrite another history, but a log would extend it. | `follow_other_history` |
| The store is flushed before Raft restarts its log. | `catch_up_unflushed` |
| Raft hears of a catch-up that got only part of the way. | `hide_partial_catch_up` |

Silence never leads to a copy, so a broken link costs only time.

**Room.** A fixed size would fill a small disk or waste a large one. Kept log takes half of the spare room beyond twice the reserve, so it is gone before compactions are held back. Servers that share a disk converge too.

**Measured,** with `bench/storage/repairs.py` on a store of 1.7 GB, on one machine whose 32 cores had a load of about 60. After 600 s away at 80,000 requests/s, a server caught up in 31 s with 377 MB of log, while the peak went on.
At that rate a day takes 75 minutes, and a store that is mostly cold will take longer. The p99s of a view, an open and a save were 29, 42 and 352 ms, against 20, 33 and 285 in the next minute.

**Still open.** The server helps with no commit until it has caught up. A bad frame costs its whole file, so rot in the same half minute of log on every other server costs a copy. The scrub doesn't read kept log.
