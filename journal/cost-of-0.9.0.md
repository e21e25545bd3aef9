# What the fixes of 0.9.0 cost

1d8d19b7 (0.8.0) and dfc201e9 ran alternately, three times each, on a 32-core AMD EPYC machine with no other work. The first pair's cores waited about 30 s for their host. Every run is here, in order.

| | 0.8.0 | With the fixes |
|---|---:|---:|
| The hospital's thirty actions, ms | 409, 468, 451 | 1,069, 777, 756 |
| Their trips | 103, 121, 126 | 230, 232, 219 |
| A view's p50, ms | 10.9, 10.7, 9.2 | 13.2, 10.9, 10.2 |
| Its p99 | 29, 29, 33 | 36, 30, 35 |
| An open's p50 | 5.3, 4.6, 4.2 | 7.0, 4.6, 4.6 |
| Its p99 | 30, 22, 18 | 14, 22, 13 |
| A save's p50 | 15.9, 15.2, 14.6 | 21.8, 16.7, 16.3 |
| Its p99 | 111, 105, 89 | 247, 178, 180 |
| Records re-indexed a second | 5,695, 5,058, 6,263 | 5,140, 5,972, 5,604 |
| M transactions a second, on one node from 8 machines | 487, 1,058, 1,061 | 1,019, 1,054, 1,042 |
| 1,000 lines of output, each after a scratch set, ms | 7.2, 7.0, 7.9 | 473, 489, 530 |
| 100,000 scratch sets, ms | 48, 72, 60 | 570, 648, 636 |

The hospital is `bench/m_hospital.py` as in [the figures](../docs/figures.md), and the transactions are `bench/m_transactions.py`, both 2 ms from the servers. The last two rows are loops of `SET ^TMP($JOB,...)` beside `larch up`, with no added delay. A line now takes a trip, so at 2 ms those lines should take about 3 s.

Two fixes account for this, by reading, and they were not timed apart:

- [Every scratch node lives in Larch](bugs/k5-scratch-unreadable-then-lost.md). That is all of the last two rows. On 0.8.0, `--no-local` had moved the thirty from 669 ms to 676, on a busy machine.
- [A run that has written applies before it reads the clock](bugs/k7-time-precedes-write.md). So this is probably most of the thirty's added trips, and of the save's p99.

No p50 or p99 has doubled in the median, so private nodes were not kept as an option.

The fixes to the native clients, escrow, `gtm-follow` and the operator's tools have not been timed. Each bug's note says what it should cost.
