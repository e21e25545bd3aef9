# 0.8.0 beside 0.7.0, the first version and the peers

[The manual](../docs/figures.md) has the summary and the commands. This has the runs behind it, in five sittings, each on a fresh 32-core AMD EPYC virtual machine.
*Waited* is how long a whole run's cores waited for their host, in seconds. We call a run quiet if that is under 10. We chose that line after seeing the runs; the next lowest is 27.

## The regression: carriers spun on four cores

The first sitting showed the mix 31% below 0.7.0, and the clinic and the writes about 18% below (medians). [The carriers](carriers.md) had been tuned on servers that could use all 32 cores.
The comparison gives each four, for which a leader's core thread, log writer, applier and reader already spin. Two carriers made that six.

The search for a capacity is too noisy to choose by, so `bench/interleave.py` keeps all variants up and goes round them at fixed loads. These are medians of three trials on 4 cores, and two on 8, on a quiet host.

| Thousand requests/s, p99 ms | 0.7.0 | Before | Carriers stay at home | **Carriers never spin** |
|---|---|---|---|---|
| 4 cores: mix, 128 sessions | 109, 3.9 | 75, 5.6 | 83, 5.9 | 105, 3.5 |
| Mix, 400 | 139, 12 | 82, 17 | 118, 16 | 124, 11 |
| Sets, 1,024 | 232, 7.7 | 202, 7.7 | 223, 7.7 | 208, 8.0 |
| Sets, 4,096 | 307, 21 | 277, 23 | 283, 25 | 295, 22 |
| A lone set | 2.82, 0.74 | 2.65, 0.71 | 2.56, 0.93 | 2.59, 0.80 |
| Clinic, offered 600 | 606, 3.9 | 589, 6.0 | 591, 3.1 | 598, 5.0 |
| 8 cores: mix, 400 | 179, 5.7 | 234, 5.6 | 173, 6.0 | 209, 5.8 |
| Sets, 4,096 | 268, 27 | 309, 24 | 233, 29 | 311, 22 |
| Clinic, offered 800 | 805, 3.7 | 800, 3.8 | 793, 3.8 | 815, 4.5 |

So carriers now spin only from eight cores. Keeping them at home was better for the clinic and for some sets on four cores, but worse for the mix, where we stood worst against a peer. It was a one-line switch, and is not in the history.
Five to seven cores are not measured.

**What is left.** On four cores we are still 4 to 11% below 0.7.0, and have not profiled why. The one pair of searches after the change, on a busy host, was far worse (the last sitting's first runs, below). More threads probably suffer more when cores wait.
A lone set from Python on one machine also went from 312, 369 and 470 µs to 457, 471 and 445, which is unexplained.

## The comparison

`bench/compare.py --repeats 1`, with the builds in turn. Cells list the runs in order. A dash is a search in which no load passed.

| | 0.7.0 | 0.8.0 before that change | The first version | 0.8.0 after it |
|---|---|---|---|---|
| Sitting | 1 | 1 | 4 | 4 |
| Waited | 0.5, 1.7, 104 | 0.4, 9, 82 | 0.7, 27, 260 | 324, 111, 299 |
| View, p99 ms | 4.1, 4.6, 8.3 | 4.1, 4.3, 5.6 | 705, 738, 1,376 | 5.6, 11.5, 7.5 |
| Open | 5.0, 4.7, 11 | 4.3, 5.2, 6.0 | 721, 738, 1,342 | 6.4, 15, 11 |
| Awaited save | 69, 71, 155 | 71, 73, 105 | 151, 151, 310 | 97, 180, 143 |
| Pipelined save | 13, 11, 37 | 12, 11, 12 | | 13, 32, 39 |
| Deferred save | 17, 17, 36 | 16, 16, 19 | | 20, 50, 56 |
| Hot lock, 2 ms apart | 207, 201, 202 | 205, 168, 165 | | 186, 139, 147 |
| Hot lock, no delay | 1,724, 1,595, 888 | 1,547, 1,634, 1,553 | 538, 395, 432 | 1,539, 870, 293 |
| Clinic, thousands/s | 819, 394, 374 | 537, 321, 16 | 162, 135, - | 187, 434, 31 |
| Mix | 143, 152, 109 | 107, 93, 99 | 214, 83, 2 | 122, 71, - |
| Writes | 283, 298, 233 | 274, 236, 219 | 228, 175, 129 | 281, 233, 149 |
| Lone set, µs | 385, 393, 459 | 401, 410, 401 | 786, 934, 852 | 385, 541, 2,064 |
| Lone get, µs | 0.69, 0.70, 0.91 | 0.66, 0.64, 0.64 | 209, 279, 385 | 0.66, 1.09, 1.12 |
| From the agent | 6.5, 7.2, 9.2 | 7.6, 7.7, 6.3 | | 7.6, 8.5, 12 |
| Leader killed, ms | 568, 573, 571 | 578, 569, 570 | | |
| M clinic: view, p99 ms | 3.7, 3.9, 4.6 | 4.5, 4.6, 4.6 | | |
| Open | 5.5, 4.2, 4.7 | 6.0, 5.4, 6.7 | | |
| Save | 84, 84, 84 | 17.3, 16.5, 16.3 | | |
| In trips | 31, 31, 30 | 6.3, 5.9, 5.9 | | |
| A cached get in M, µs | 0.80, 1.00, 1.41 | 0.45, 0.49, 0.41 | | |

The hot lock at 2 ms was 17% below 0.7.0 in two runs of three, which we did not follow up. The first version's one quiet mix beat all of this release's.

| Sitting 5, thousands/s | 0.7.0 | 0.8.0 after the change |
|---|---|---|
| Waited | 111 | 91, 1.6, 0.5 |
| Clinic | 328 | 174, 403, 410 |
| Mix | 94 | 60, 181, 125 |
| Writes | 247 | 198, 343, 323 |

Each row ran only the peer that was [best at it before](past-comparisons.md), so etcd did not run. In sitting 4 they shared Larch's first two runs, and these are medians of three with the worst in brackets.

| Peer | Figures |
|---|---|
| ZooKeeper, sitting 4 | View 872 (906), open 856 (872), save 214 (302), mix 86,430 (86,200), writes 95,513 (92,299), set 737 (803). Its clinic's p99 did not stay within 5 ms. |
| ZooKeeper, sitting 5, one quiet run | View 654, open 587, save 151, clinic 93,291 |
| PostgreSQL | Pipelined save 46 (48), set 1,114, hot lock 587 (577), and 91 (89) at 2 ms |
| Valkey | Get 80 (88) |

Twice the best peer is met on a quiet host, but for a lone set (1.8 times), one of two runs of the mix (1.4) and one of the distant lock (1.8). A tenth of its wait is met for views and opens. An M save takes a ninth.

## The hospital

Sitting 5, at "Wait for each commit that the M benchmark times". Later changes to scratch roots are not measured.

| | 0.7.0 | 0.8.0 |
|---|---|---|
| Waited | 111, 7, 0.1 | 91, 1.6, 0.5 |
| The thirty, ms | 6,086, 6,039, 6,025 | 485, 451, 377 |
| Their trips | 2,123, 2,119, 2,142 | 122, 113, 102 |
| The median action's | 43, 43, 44 | 3.14, 2.99, 2.61 |
| View: p50 ms | 15, 14, 11 | 10, 10, 9.6 |
| p99 | 34, 31, 28 | 31, 39, 36 |
| Open: p50 | 13, 10, 9.0 | 4.5, 4.4, 4.5 |
| p99 | 26, 25, 21 | 20, 28, 17 |
| Save: p50 | 211, 153, 144 | 15, 14, 14 |
| p99 | 1,693, 1,233, 1,100 | 103, 105, 103 |
| That in trips | 430, 402, 393 | 31, 32, 31 |
| Re-index, records/s | 48, 48, 49 | 6,125, 5,984, 5,953 |
| Times a file's time | 806, 799, 1,401 | 6.2, 6.1, 11.4 |

Our re-index is steady, and the file's time is what varies. One run of 4 s gave 1,147 adds, 269 tasks, 4,102 postings and 4,791 cold records a second. [An earlier one](past-figures.md) had 1,161, 414, 6,026 and 5,420, so tasks and postings may have slowed.
In sitting 3, two mixes of 30 s on slightly earlier builds had a save's p99 of 23 and 22 trips. The contended saves' were 8, 30 and 9 trips, and 8, 31 and 9.

To save time GT.CM ran on the eight spare cores, with one user for the thirty. The features, the large values, the M transactions, the transfers and ZooKeeper's last run went on meanwhile, and the first three are not kept off those cores.

## 1,000 agents on one machine

One quiet run each of `bench/leader.py --seconds 3 --kill-leader 'clinic --defer-writes --patients 20000 --think 0.05 --threads 8 --rate ...'`, in sitting 2. That was before the last changes to stewards and hot edits.

| | 0.7.0 | 0.8.0 | Goal |
|---|---|---|---|
| Thousand requests/s, offered 2,400 | 828 | 1,119 | 2.5 times: missed |
| With five servers | 535 | 638 | No slower: missed |
| Offered 800: carried, and a view's p99 in ms | 594, 2,416 | 803, 54 | 10: missed |
| With `--mix 23` | 375, 5,369 | 768, 621 | 25: missed |
| With 50 hot edits a second | 459, 3,557 | 710, 1,544 | 25: missed |
| Each second's worst p99 around a leader's loss | 2,483 to 3,355 throughout | 80, 1,007, 1,309, 461, 73, 71, 88, 84, 60, 65 | Back in 3 s: met |

The leader died after the second of those, and a wait counts at its start. Five servers had [equalled three](stewards.md) in an earlier run with a longer warm-up. The core thread's time for a write was not measured again.

## Features

The manual has the one run. Two earlier tries ran out of time: the first on a build that made no runs, and the second probably because it loaded 500,000 nodes. The gaps are left:

- M loads at a fifth of C++'s rate. Each run holds 3,072 sets and waits for its commit, which took three quarters of its time in a trace. Overlapping them needs two checkpoints at once.
- A value of 1 MiB is fetched at every read.
- Transfers that read both accounts together take two round trips, as does PostgreSQL's procedure. So they tie with 16 sessions, and make 1.98 times its rate with 256. Only a commit that reads nothing can take one.
- Beside 16 writers of 1 MiB on its own agent, a bystander's p99 was 70 ms and its longest wait 107, which fails that case. On another agent they were 19 and 31. A rehearsal with the data in memory gave 19 and 32 on the same agent.

`bench/m_transactions.py` had gone wrong unnoticed when runs became the default: with no output, hundreds of commits shared a trip, and it reported 235,800 a second. It now writes a line after each, and reports 1,002.
