# What the fixes of 0.9.0 cost

1d8d19b7 (0.8.0) and a commit with the fixes ran alternately, three or four times each, on a 32-core AMD EPYC machine with no other work. Every run of each row is here, in order.

| | 0.8.0 | With the fixes | At |
|---|---:|---:|---|
| Durable writes, thousands a second | 248, 247, 220, 236 | 233, 223, 217, 235 | 2b537454 |
| One durable set, p50 µs | 426, 360, 500, 369 | 369, 385, 475, 442 | 2b537454 |
| One cached get, p50 µs | 0.66, 0.64, 0.66, 0.66 | 0.67, 0.67, 0.70, 0.67 | 2b537454 |
| Hand-overs of a hot lock a second | 1,509, 1,605, 969, 1,509 | 1,516, 1,516, 1,264, 1,389 | 2b537454 |
| The same, 2 ms apart | 195, 205, 191 | 200, 200, 197 | 20ca1161 |
| Durable sets with no pinned cores, thousands a second | 334, 332, 304 | 269, 283, 260 | 71ff8342 |
| The hospital's thirty actions, ms | 432, 363, 447 | 747, 787, 669 | 71ff8342 |
| Their trips | 118, 98, 119 | 229, 235, 204 | 71ff8342 |
| A view's p50, ms | 10.1, 9.2, 10.2 | 9.6, 10.5, 11.7 | 20ca1161 |
| Its p99 | 34, 27, 44 | 32, 35, 35 | 20ca1161 |
| An open's p50 | 4.6, 4.2, 4.4 | 4.1, 4.6, 4.9 | 20ca1161 |
| Its p99 | 18, 16, 17 | 11, 17, 24 | 20ca1161 |
| A save's p50 | 15.5, 13.9, 14.5 | 14.6, 16.1, 18.0 | 20ca1161 |
| Its p99 | 96, 77, 105 | 164, 184, 191 | 20ca1161 |
| A large commit of short sets, p50 ms | 152, 176, 164 | 258, 210, 246 | 5e30170c |
| Of long sets | 634, 585, 559 | 674, 619, 647 | 5e30170c |
| Of kills | 520, 429, 452 | 279, 303, 277 | 5e30170c |
| A bystander's longest wait beside those kills, ms | 430, 437, 313 | 76, 54, 38 | 5e30170c |
| M transactions a second, on one node from 8 machines | 1,073, 1,083, 1,047 | 1,026, 1,005, 1,027 | 71ff8342 |
| Records re-indexed a second | 5,695, 5,058, 6,263 | 5,140, 5,972, 5,604 | dfc201e9 |
| 1,000 lines of output, each after a scratch set, ms | 7.2, 7.0, 7.9 | 473, 489, 530 | dfc201e9 |
| 100,000 scratch sets, ms | 48, 72, 60 | 570, 648, 636 | dfc201e9 |

The first five rows are `bench/compare.py`, and the sixth is `larch bench set` with 2,000 sessions beside `larch up`. The large commits are `bench/transactions/measure.py`. The hospital is `bench/m_hospital.py` as in [the figures](../docs/figures.md), and the transactions are `bench/m_transactions.py`, both 2 ms from the servers. The last two rows are loops of `SET ^TMP($JOB,...)` beside `larch up`, with no added delay. A line now takes a trip, so at 2 ms those lines should take about 3 s.

One more set of runs, at a4d625d3, was worse, and is left out of the table because the host withheld 14 to 90 s of processor time from each run, against under 5 s in those at 2b537454. Durable writes were 186, 165 and 259 thousand against 145, 176 and 152. One set took 688, 393 and 418 µs against 1,278, 516 and 1,311, and hand-overs were 718, 1,296 and 1,504 against 409, 648 and 615. A save's p99 was 105, 81 and 98 ms against 162, 168 and 267.

Three fixes account for this, by reading, and they were not timed apart:

- [Every scratch node lives in Larch](bugs/k5-scratch-unreadable-then-lost.md). That is all of the last two rows. On 0.8.0, `--no-local` had moved the thirty from 669 ms to 676, on a busy machine.
- [A run that has written applies before it reads the clock](bugs/k7-time-precedes-write.md). So this is probably most of the thirty's added trips, and of the save's p99.
- [Reads are judged by the writes that applied](bugs/conflict-with-own-repeat.md), so every server indexes each write, and the leader does so twice. That is probably the cost to durable writes.

Large commits of sets are probably slower because [K19's fix](bugs/k19-large-transaction-stops-writes.md) lets fewer parts into the log at once.

No p50 or p99 in the table has quite doubled in the median, so private nodes were not kept as an option.

The fixes to the native clients, escrow, `gtm-follow` and the operator's tools have not been timed. Each bug's note says what it should cost.
