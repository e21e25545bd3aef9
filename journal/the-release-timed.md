# 0.10.0 as released, beside its last landing

f22bb7cf and a newer commit ran alternately, three times each, on a 32-core EPYC that ran nothing else, with no run to warm up. The newer commit's scripts drove both builds,
and no run failed a check. A median that is over 10% worse is in bold. The changes were not timed apart.

## The hospital

The newer commit is 1c0dd41d, and the commands are [the usual ones](cost-of-0.10.0.md#the-hospital). The host withheld 47, 33 and 10 s of processor time from the older runs,
and 31, 2 and 2 s from the newer, each of about 1,250. That counts [the three cases below](#beside-090) too. So the host favoured the newer build, if either.

| | Before | After |
|---|---:|---:|
| A trip in the first line, ms | 2.98, 2.94, 2.89 | 3.43, 3.05, 2.83 |
| The thirty actions, ms | 470, 380, 391 | 397, 403, 374 |
| Their trips | 120, 99, 105 | 86, 96, 101 |
| **The mix: a view's p50, ms** | 11.2, 13.1, 14.5 | 18.8, 17.2, 13.8 |
| Its p99 | 49, 55, 46 | 38, 35, 25 |
| **An open's p50** | 4.4, 4.6, 4.4 | 6.5, 5.3, 4.8 |
| Its p99 | 25, 23, 21 | 15, 12, 12 |
| A save's p50 | 14.6, 14.2, 13.8 | 15.3, 13.0, 12.6 |
| Its p99 | 69, 73, 74 | 57, 48, 40 |
| A process's memory, MB | 2.16, 2.16, 2.16 | 2.21, 2.20, 2.20 |
| **Records re-indexed a second** | 6,405, 7,774, 6,936 | 4,919, 6,641, 6,000 |
| **Contended vitals a second** | 1,198, 1,254, 1,217 | 1,046, 1,209, 1,054 |
| At half of that: p50, ms | 15.9, 15.4, 16.2 | 16.7, 15.6, 16.7 |
| Its p99 | 32, 23, 24 | 24, 24, 24 |
| Contended visits a second | 265, 231, 292 | 305, 342, 335 |
| At half of that: p50, ms | 31, 33, 31 | 34, 33, 32 |
| **Its p99** | 44, 58, 47 | 71, 70, 55 |
| **Contended phone edits a second** | 1,160, 1,142, 1,085 | 917, 1,008, 979 |
| At half of that: p50, ms | 14.4, 16.3, 16.2 | 17.7, 16.4, 17.1 |
| Its p99 | 23, 26, 24 | 26, 27, 25 |
| **Adds a second to one file** | 1,668, 1,383, 1,534 | 1,147, 1,264, 1,322 |
| A crowd's vitals a second | 1,415, 1,019, 1,129 | 1,055, 1,087, 1,196 |
| Their p50, ms | 41, 57, 52 | 55, 54, 50 |
| Their p99 | 77, 136, 110 | 107, 113, 97 |
| Tasks a second | 450, 340, 307 | 1,600, 1,156, 1,131 |
| Records posted a second | 4,846, 3,253, 4,509 | 4,550, 4,836, 4,387 |
| Cold records reported a second | 5,333, 4,904, 4,849 | 5,658, 5,211, 6,099 |
| Records stamped a second | 185, 188, 188 | 185, 186, 176 |
| Records imported a second | 2,878, 3,236, 2,948 | 2,886, 2,724, 2,526 |
| A screen on a pipe: p50, ms | 4.7, 4.6, 4.6 | 4.7, 4.4, 5.5 |
| Its p99 | 7.0, 5.3, 5.6 | 5.6, 5.9, 6.3 |
| On a terminal: p50 | 4.8, 4.6, 4.8 | 4.8, 4.4, 5.4 |
| Its p99 | 6.0, 5.6, 6.8 | 6.4, 5.9, 6.4 |
| **120 sign-ons at once: p50, ms** | 224, 221, 219 | 248, 181, 264 |
| **Their p99** | 257, 242, 240 | 301, 223, 306 |
| 120 sign-ons logged by time: p50, ms | 75, 83, 70 | 55, 46, 53 |
| Their p99 | 527, 696, 464 | 127, 73, 84 |

The mix's three p99s fell by over a quarter. **Nine medians are worse.** For an open's p50, phone edits and adds, every newer run was worse than every older one.

- **Phone edits** are bound by the clients' 8 cores, and [every agent now applies each edit's news](busy-counters.md). Vitals and adds may lose by the same cause, which was not tested.
- **Visits** at half of their peak now run at a rate that is a quarter higher, so those two p99s are not at one load.
- We have not established the cause for a view, an open, the re-index or the sign-ons. In the first newer run a trip was 15% longer.

## The comparison's rows

The newer commit is 14c7cdd0, on another such machine, and the command is [the usual one](fewer-waits-timed.md#the-comparisons-rows). The host withheld under 3 s from each run.

| | Before | After |
|---|---:|---:|
| Clinic requests a second with a p99 within 5 ms, thousands | 413, 416, 424 | 447, 449, 419 |
| Single requests, likewise | 133, 115, 128 | 127, 115, 125 |
| Durable writes a second, thousands | 214, 227, 223 | 209, 226, 208 |
| **One durable set, p50 µs** | 385, 393, 401 | 434, 475, 451 |
| **One get from the agent, p50 µs** | 7.4, 6.8, 8.1 | 8.2, 8.2, 8.1 |
| From the process | 0.67, 0.70, 0.67 | 0.67, 0.66, 0.67 |
| Hand-overs of a hot lock a second | 1,500, 1,486, 1,624 | 1,408, 1,358, 1,364 |
| Longest stall when the leader is killed, ms | 568, 573, 569 | 386, 341, 346 |
| From here on, 2 ms apart. A trip, ms | 2.69, 2.75, 2.69 | 2.75, 2.75, 2.82 |
| Hand-overs of a hot lock a second | 201, 196, 200 | 204, 194, 199 |
| A view's p99, ms | 4.6, 3.9, 4.7 | 4.2, 4.5, 4.1 |
| An open's | 5.1, 4.5, 4.5 | 4.3, 4.5, 5.6 |
| A serial save's | 80, 76, 78 | 76, 77, 80 |
| A deferred save's, in trips | 6.5, 6.4, 6.3 | 6.9, 6.5, 6.5 |

**A lone set is 15% slower, and the hot lock 9%, in every run. We have not established why.** Our filter dropped the pipelined save, and the deferred save's time in ms.

The newer build alone also ran three more rows, once. Each kind of lone write took 0.95 trips, the longest write after an agent's death 480 ms, and the busiest idle process 3% of a core.
Its one run of `time_features.py` is [in the manual](../docs/figures.md#through-each-client). The rows `adds`, `mixes` and `depths` were not run.

## Beside 0.9.0

After each run of the hospital, `bench/leader.py` ran 1adc0ed5 or 1c0dd41d, with no pinning and no added delay. The clinic had `--agents 100 --apart`, and
`--defer-writes --rate 2e6 --patients 20000 --think 0.05`, for 3 s.

| A second | 0.9.0 | 0.10.0 |
|---|---:|---:|
| Gets from the agent, by one session, thousands | 142, 135, 149 | 125, 143, 137 |
| Durable sets, by one session | 2,277, 1,901, 2,597 | 2,161, 3,009, 2,101 |
| The overloaded clinic's requests, millions | 1.32, 1.47, 1.61 | 1.54, 1.77, 1.93 |

So on one machine leased clients have not lost their peak with the stewards. Separate machines and replicas were not tried.

The get's loss is 3% here, within the runs' spread. In profiles the agent's own work for one was about 1.5 µs in both releases, and the rest was the kernel's.
One build's p50 has been from 6.5 to 8.1 µs in these comparisons, so we found no loss to mend.

## Transactions

fa647cbd ran `bench/transactions/transfers.py` three times, on a quiet machine. Our time limit cut off PostgreSQL's last row, and all of `bench/primitives/run.py`. The figures of 0.8.0 are from one run, on another machine.

| Commits a second | 16 sessions | On 0.8.0 | 256 sessions | On 0.8.0 |
|---|---:|---:|---:|---:|
| Two gets and two sets | 1,805, 1,809, 1,794 | 2,040 | 15,932, 15,795, 16,178 | 17,200 |
| With both gets sent together | 3,012, 2,889, 2,920 | 3,050 | 20,634, 19,423, 19,938 | 23,700 |
| Two adds | 5,208, 4,826, 4,590 | 5,900 | 28,427, 30,634, 27,398 | 35,400 |
| PostgreSQL, by statements | 928, 954, 937 | 980 | 5,386, 5,682, 6,632 | 6,680 |
| In a procedure | 2,862, 2,788, 2,881 | 3,020 | 10,952, 9,300, 10,271 | 11,900 |
| One `UPDATE` | 2,962, 2,936, 2,980 | 3,050 | | 12,400 |

Larch's medians are 4 to 20% lower than then, and PostgreSQL's 3 to 15%. So the machine explains part of that, and we don't know how much. Eight machines made 1,002, 1,032 and 1,026 M transactions a second on one node.
