# What 0.8.0 costs plain work

This was measured before [the carriers](carriers.md), which have later figures.

Every write now enters the leader's [window](transactions.md#the-window), and the client's loop and the lock table have changed. So we ran work with no transactions on both releases.
**A flood of sets is 10% slower.** Nothing else was slower beyond the noise, but the noise was wide enough to hide a loss of that size.

Each run starts `larch up --agents 4` on one 32-core AMD EPYC virtual machine, with no added delay, and then `larch bench ... --patients 2000 --seconds 3`. The releases took turns, and every check of the data passed.
These are medians of three runs, with the worst in brackets.

| `larch bench` | Figure | 0.7.0 | 0.8.0 |
|---|---|---|---|
| `set` | Requests/s | 1,671 (991) | 2,012 (1,456) |
| `set --sessions 2000` | Requests/s | 236,000 (167,000) | 167,000 (151,000) |
| `mix --sessions 500` | Requests/s | 196,000 (163,000) | 190,000 (144,000) |
| `get` | Requests/s | 868,000 (416,000) | 868,000 (547,000) |
| `lock --sessions 40` | Hand-overs/s | 963 (953) | 1,258 (1,016) |
| `writes --sessions 500` | Requests/s | 100,000 (67,000) | 121,000 (101,000) |
| `clinic --think 0.1` | A save's p50 and p99, ms | 32 (189), 52 (302) | 17 (29), 27 (57) |
| The same | A view's p99, ms | 3.2 (20) | 1.9 (3.3) |
| The same with `--defer-writes --rate 600000` | A save's p50 and p99, ms | 17 (39), 32 (69) | 14 (52), 33 (90) |
| The same | A view's p99, ms | 12 (22) | 8.7 (29) |

The host was busy: the machine's cores waited for it for 3 to 84 s in all in a run of 52 s, and the worst runs are those that waited most. Only the lock's ranges don't overlap, and barely.

The flood of sets looked worst, so we took it again on a quiet host, three times on each of three clusters.

| `set --sessions 2000`, requests/s | Median | Least | Most |
|---|---|---|---|
| 0.7.0 | 276,000 | 241,000 | 306,000 |
| 0.8.0 | 249,000 | 210,000 | 264,000 |

The window is 3.5% of the leader's core thread under such a flood. We haven't found the rest.
