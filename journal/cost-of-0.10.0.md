# What 0.10.0 costs

1adc0ed5 (0.9.0) and a commit of 0.10.0 ran alternately, three times each, on a quiet 32-core machine, with no run to warm up. The newer commit's scripts drove both builds.
Every run is here, in order, and all passed their checks. Figures that the scripts derive from these, such as percentiles in trips, are mostly left out.

## The hospital

At dc0feebb, each line after the first ran on a fresh cluster. The host withheld under 1 s of processor time from each run.

```sh
hospital() { bench/m_hospital.py compare --ways "$LARCH" --machines 8 --rounds 1 "$@"; }
hospital --seconds 10 --workloads thirty mix batch
hospital --seconds 3 --crowd 64 --workloads saves adds crowd tasks
hospital --users 2 --workloads loop report stamps imports screens
hospital --workloads shift arrivals
```

| | 0.9.0 | 0.10.0 |
|---|---:|---:|
| A trip in the first line, ms | 2.95, 2.99, 2.91 | 2.83, 2.88, 2.84 |
| The thirty actions, ms | 743, 749, 732 | 698, 689, 708 |
| Their trips | 226, 215, 223 | 218, 207, 222 |
| The mix: a view's p50, ms | 10.3, 11.2, 9.9 | 9.3, 10.1, 11.2 |
| Its p99 | 32, 38, 30 | 26, 33, 40 |
| An open's p50 | 4.7, 4.7, 4.4 | 4.2, 4.3, 4.6 |
| Its p99 | 17, 23, 13 | 11, 16, 26 |
| A save's p50 | 17.6, 17.2, 16.6 | 15.7, 16.1, 16.7 |
| Its p99 | 178, 203, 175 | 169, 178, 164 |
| A process's memory, MB | 2.16, 2.16, 2.16 | 2.17, 2.17, 2.18 |
| Records re-indexed a second | 5,718, 6,164, 5,902 | 5,832, 5,516, 5,632 |
| Contended vitals a second | 73, 72, 80 | 75, 80, 77 |
| **At half of that: p50, ms** | 14.5, 14.4, 15.6 | 17.3, 15.7, 18.0 |
| Its p99 | 36, 45, 62 | 43, 50, 60 |
| Contended visits a second | 48, 46, 50 | 45, 47, 50 |
| **At half of that: p50, ms** | 53, 49, 46 | 53, 62, 54 |
| Its p99 | 100, 110, 117 | 95, 116, 128 |
| Contended phone edits a second | 12.3, 13.3, 13.0 | 13.0, 12.3, 11.7 |
| At half of that: p50, ms | 30, 32, 29 | 29, 32, 30 |
| Its p99 | 42, 81, 71 | 52, 49, 51 |
| Adds a second to one file | 81, 85, 76 | 73, 81, 77 |
| A crowd's vitals a second | 67, 70, 64 | 61, 69, 66 |
| Their p50, ms | 920, 860, 964 | 1,002, 870, 930 |
| Their p99 | 1,105, 1,029, 1,131 | 1,165, 1,065, 1,146 |
| Tasks a second | 38, 27, 24 | 23, 44, 34 |
| Records posted a second | 3,837, 3,970, 5,235 | 4,082, 4,797, 3,452 |
| Cold records reported a second | 5,183, 5,885, 5,947 | 5,278, 6,013, 5,288 |
| Records stamped a second | 177, 183, 180 | 179, 177, 175 |
| Records imported a second, of ten nodes each | 38, 38, 38 | 38, 37, 37 |
| A screen on a pipe: p50, ms | 58, 59, 59 | 59, 61, 59 |
| Its p99 | 63, 63, 65 | 62, 72, 62 |
| On a terminal: p50 | 4.9, 5.3, 4.9 | 5.1, 5.7, 5.1 |
| Its p99 | 5.8, 5.8, 6.1 | 6.1, 6.4, 5.9 |
| 120 sign-ons at once: p50, ms | 837, 907, 805 | 908, 906, 848 |
| Their p99 | 1,543, 1,662, 1,513 | 1,635, 1,658, 1,545 |
| **120 sign-ons logged by time: p50, ms** | 431, 397, 450 | 471, 498, 582 |
| Their p99 | 751, 792, 802 | 791, 900, 1,002 |

The medians of the rows in bold rose by 19%, 11% and 16%, and the last p99's by 14%. In each, users read what others are just writing.
So the likely cause is that every read now waits for the logged writes that it touches (cf8f3467). That is from reading: the changes were not timed apart.
The first two rest on about 110 and 70 saves a run, and their rates flat out did not fall.

The cold report's median fell by 10%, and the vital's p99 rose by 10%, but their ranges overlap. The thirty's gain of 6% is partly a shorter trip.

**Both builds are far below 0.8.0 at adds and tasks.** Single runs of 0.8.0 gave 1,147 adds and 269 tasks a second, from 32 machines and for longer.
[The runs for 0.9.0](cost-of-0.9.0.md) left those workloads out. The settings differ, and 0.8.0 was not run here, so the size and the cause of that loss are not established.

## The comparison's rows

These ran at 70d6fe50, on another such machine.

```sh
bench/compare.py --larch "$LARCH" --peers --release none --baseline none --repeats 1 --seconds 1 --mixes 1
```

The host was busy during the first three of the six runs, which are in brackets. So only the last pair compares like with like.

| | 0.9.0 | 0.10.0 |
|---|---:|---:|
| Processor time that the host withheld, s | (621), (135), 1.1 | (371), 0.6, 2.4 |
| Clinic requests a second with a p99 within 5 ms, thousands | (5), (139), 348 | (34), 456, 316 |
| Single requests, likewise | (4), (6), 139 | (142), 153, 149 |
| Durable writes a second, thousands | (115), (156), 229 | (150), 275, 258 |
| One durable set, p50 µs | (1,245), (606), 426 | (639), 352, 401 |
| One get from the agent, p50 µs | (12.3), (11.0), 7.3 | (8.5), 7.7, 7.8 |
| From the process | (1.09), (1.21), 0.67 | (1.12), 0.67, 0.67 |
| Hand-overs of a hot lock a second | (339), (600), 1,533 | (798), 1,639, 1,561 |
| Longest stall when the leader is killed, ms | (587), (572), 569 | (576), 571, 571 |
| Longest write after an agent is killed, ms | (468), (474), 412 | (484), 478, 481 |
| Busiest idle process, % of a core | (3), (4), 2 | (3), 2, 3 |
| From here on, 2 ms apart. A trip, ms | (6.0), (4.1), 2.75 | (4.9), 2.75, 2.82 |
| Hand-overs of a hot lock a second | (101), (199), 200 | (138), 206, 193 |
| The slowest kind of lone write, p50 trips | (1.10), (0.98), 0.95 | (1.00), 0.98, 0.96 |
| A view's p99, ms | (16), (8.9), 4.2 | (9.7), 4.1, 4.7 |
| An open's | (22), (84), 5.2 | (12), 4.9, 4.3 |
| A serial save's | (285), (231), 80 | (180), 78, 84 |
| A pipelined save's | (28), (19), 11.0 | (26), 12.3, 13.6 |
| A deferred save's | (45), (21), 17.3 | (50), 17.3, 18.4 |
| Adds a second, by 3 sessions | (37), (133), 130 | (93), 130, 120 |
| By 40 | (56), (120), 114 | (92), 120, 114 |
| By 300 | (78), (134), 130 | (102), 133, 131 |
| Deferred, by 3 | (128), (206), 194 | (154), 200, 188 |
| By 40 | (103), (164), 160 | (137), 167, 157 |
| By 300 | (132), (203), 196 | (166), 198, 190 |
| Records at subscript 1: a view's p99, ms | (14.7), (4.0), 5.4 | (14.2), 3.8, 4.3 |
| At subscript 2 | (14.9), (6.0), 6.0 | (13.4), 6.0, 6.2 |
| Mix 1: a view's p99, trips | (6.3), (4.1), 3.8 | (4.5), 3.7, 3.9 |
| An open's | (4.3), (2.6), 2.3 | (4.4), 2.3, 2.6 |
| A save's | (78), (45), 48 | (72), 50, 55 |

No rate is over 10% below the one quiet run of 0.9.0. Two waits are over 10% above it in both quiet runs.
A pipelined save's p99 rose by 12 and 24%, but a run has only a few hundred saves. The write after an agent's death rose by 16%, but 0.9.0's other two runs were as long.
A view's p99, mix 1's save and the idle process were worse in the last run alone. One quiet run of 0.9.0 can't settle any of these.
