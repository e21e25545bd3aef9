# Cuts in storage

Four mechanisms had been measured only on the rows that they were built for. We switched each off alone, in random order, on fresh clusters of three servers and four agents on one idle 32-core machine.
The untuned traffic was the clinic with `--indexed --tangled-saves --audited-views --dictionary-edits 10 --hot-edits` and 20,000 patients, for 4 s. Each cell has three runs.

| Off | Lone sets/s | 512 sessions, thousand sets/s | Mix, thousand requests/s | Save p99 at 80,000/s, ms | Save p99 at 400,000/s | Servers' CPU seconds there |
|---|---|---|---|---|---|---|
| Nothing | 2,300, 2,400, 2,500 | 226, 251, 228 | 171, 169, 162 | 47, 84, 103 | 54, 48, 64 | 53, 53, 53 |
| Polled AIO for the log | 2,400, 2,800, 2,200 | 244, 277, 249 | 167, 156, 197 | 36, 47, 46 | 52, 52, 52 | 42, 43, 43 |
| Prefetching by time | 2,800, 2,600, 2,400 | 245, 225, 232 | 172, 159, 152 | 46, 42, 40 | 56, 48, 52 | 49, 50, 50 |
| `HotStore` | 2,800, 2,700, 2,500 | 239, 211, 245 | 139, 143, 135 | 50, 55, 44 | 58, 57, 54 | 53, 54, 52 |
| `WriteBehind` | 2,200, 2,200, 2,600 | 185, 179, 246 | 153, 151, 180 | 48, 55, 55 | 64, 64, 76 | 52, 52, 52 |

| Mechanism | Verdict |
|---|---|
| Polled AIO | Deleted. It gained nothing, and cost a fifth of the servers' CPU. These runs were too noisy, and [it came back](hot-lock.md#two-cuts-that-i-took-back) for a log that isn't busy. |
| Prefetching by time, and `Foresight` | Deleted. With it off nothing was prefetched at all, and nothing was slower. Prefetching after a real disk read stays, as it is for a database larger than memory. `Foresight` kept the values that it read; that was not measured alone. |
| [`HotStore`](hot-store.md) | Deleted, and **the mix that it was built for loses 17%**, with a p99 of 9 to 11 ms for 6. The clinic gained nothing from it, since agents answer those reads. Its quarter of `memory` goes to RocksDB, which these runs didn't give it. |
| `WriteBehind` | Kept. Without it, saves and views at 400,000 requests/s were slower in every run: views' p99 was 11.3 to 12.3 ms, against 8.4 to 10.7. |

0508d95 removes them, and its parent has them all. That took 673 lines and 13 named constants out of `src`.
