# 0.10.0 beside ZooKeeper and PostgreSQL

The goal is to be twice as good as the best peer in every row. 29d8ea24 and the two peers ran alternately, three times each, on a quiet 32-core machine. The host withheld under 4 s of processor time from each run, and every answer was checked.

```sh
compare() { bench/compare.py --release none --baseline none --repeats 1 --seconds 1 \
  --rows get set lock mix writes clinic far-lock waits deferred "$@"; }
compare --larch none --peers zookeeper postgres
compare --peers
```

| | Larch | ZooKeeper | PostgreSQL | Median over the best peer's |
|---|---:|---:|---:|---:|
| **2 ms apart.** A view's p99, ms | 4.6, 4.1, 4.5 | 906, 638, 671 | 654, 688, 688 | 150 |
| An open's | 4.5, 4.6, 5.0 | 906, 648, 688 | 668, 671, 688 | 146 |
| A serial save's | 82, 76, 78 | 302, 206, 155 | 214, 151, 168 | 2.2 |
| A deferred save's, against their pipelined | 18, 17, 18 | 80, 54, 122 | 46, 48, 42 | 2.6 |
| Hand-overs of a hot lock a second | 184, 201, 196 | 74, 78, 77 | 98, 102, 93 | 2.0 |
| **No added delay.** Clinic requests a second within 5 ms, thousands | 300, 397, 377 | 59, 82, 93 | 41, 61, 51 | 4.6 |
| Single requests, likewise | 48, 149, 100 | 91, 86, 76 | 45, 46, 47 | **1.2** |
| Durable writes a second, thousands | 183, 243, 193 | 92, 82, 87 | 17, 18, 18 | 2.2 |
| One durable set, p50 µs | 401, 410, 434 | 737, 721, 934 | 803, 934, 786 | **1.8** |
| One get from the agent, p50 µs | 8.1, 7.9, 7.7 | 139, 143, 172 | 54, 54, 54 | 6.8 |
| Hand-overs of a hot lock a second | 1,068, 1,797, 1,348 | 468, 487, 371 | 794, 823, 924 | **1.6** |

**Three rows miss the goal,** all with no added delay, where a write is mostly two disks' syncs and the waking of threads. Those rows also vary most: in one run single requests fell to half of ZooKeeper's. A run lasts a second, so one slow sync can end the search for a rate.
etcd and Valkey were not run again.
