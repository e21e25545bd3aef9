# What the fixes of 0.9.0 cost

1d8d19b7 (0.8.0) and 71ff8342 ran alternately, three times each, on a 32-core AMD EPYC machine with no other work. The last three rows are from dfc201e9, in the same way. Every run is here, in order.

| | 0.8.0 | With the fixes |
|---|---:|---:|
| Durable sets from 2,000 sessions, thousands a second | 334, 332, 304 | 269, 283, 260 |
| One session's set, p50 ms | 0.36, 0.40, 0.39 | 0.43, 0.42, 0.43 |
| Locks and writes from 500 sessions, thousands a second | 132, 126, 125 | 129, 123, 123 |
| The hospital's thirty actions, ms | 432, 363, 447 | 747, 787, 669 |
| Their trips | 118, 98, 119 | 229, 235, 204 |
| A view's p50, ms | 9.5, 9.5, 9.7 | 10.4, 9.5, 10.1 |
| Its p99 | 38, 25, 34 | 36, 40, 41 |
| An open's p50 | 4.2, 4.3, 4.6 | 4.7, 4.3, 4.6 |
| Its p99 | 20, 17, 19 | 20, 12, 17 |
| A save's p50 | 13.5, 13.9, 14.8 | 18.1, 16.5, 16.4 |
| Its p99 | 99, 74, 87 | 199, 147, 171 |
| M transactions a second, on one node from 8 machines | 1,073, 1,083, 1,047 | 1,026, 1,005, 1,027 |
| Records re-indexed a second | 5,695, 5,058, 6,263 | 5,140, 5,972, 5,604 |
| 1,000 lines of output, each after a scratch set, ms | 7.2, 7.0, 7.9 | 473, 489, 530 |
| 100,000 scratch sets, ms | 48, 72, 60 | 570, 648, 636 |

The first three rows are `larch bench set` and `writes` beside `larch up`, for 5 s. The hospital is `bench/m_hospital.py` as in [the figures](../docs/figures.md), and the transactions are `bench/m_transactions.py`, both 2 ms from the servers. The last two rows are loops of `SET ^TMP($JOB,...)` beside `larch up`, with no added delay. A line now takes a trip, so at 2 ms those lines should take about 3 s.

Three fixes account for this, by reading, and they were not timed apart:

- [Every scratch node lives in Larch](bugs/k5-scratch-unreadable-then-lost.md). That is all of the last two rows. On 0.8.0, `--no-local` had moved the thirty from 669 ms to 676, on a busy machine.
- [A run that has written applies before it reads the clock](bugs/k7-time-precedes-write.md). So this is probably most of the thirty's added trips, and of the save's p99.
- [Reads are judged by the writes that applied](bugs/conflict-with-own-repeat.md), so every server indexes each write, and the leader does so twice. That is probably the first two rows.

No p50 or p99 has quite doubled in the median, so private nodes were not kept as an option.

The fixes to the native clients, escrow, `gtm-follow` and the operator's tools have not been timed. Each bug's note says what it should cost.
