# The baseline: 09bc493

The tag `baseline` is the first commit on which the clinic ran 6,000 sessions across a `kill -9` of the leader and passed every check.
It has Raft, RocksDB, sessions, locks, agents and TLS. It has no cache, so every read goes to the leader.

**That run.** Three servers and four agents on loopback, on a 32-core machine that was busy with other work; 26,000 patients (3.5 million
nodes), serial style, 15 s with the kill in the middle. It carried 80,976 requests/s, stalled for at most 628 ms, and lost no session.

| ms | p50 | p99, with the failover |
|---|---|---|
| View | 56 | 377 |
| Open | 58 | 394 |
| Save | 26 | 570 |

**On an idle machine,** by `bench/compare.py`:

| | Figure | Runs |
|---|---|---|
| p99 of a view, an open and a save, 2 ms apart | 688, 721 and 151 ms | median of 3 |
| Clinic with a request's p99 within 5 ms | 205,000 requests/s | median of 3 |
| Lone set, lone get | 770 and 233 µs | 1 |
| Hand-overs of a hot lock | 502 a second | 1 |

An earlier search found only 83,000 requests/s. In it the virtual machine waited 54 s for its host's cores, against 2 s in this one.
So a 5 ms limit is very sensitive to a busy host, and only ratios from one sitting mean anything.

The comparison uses the baseline's own `larch bench`, since the wire format may change. That generator can start a save late when its
thread is otherwise idle (fixed in 55dcb91), which may add a little to the baseline's save.
