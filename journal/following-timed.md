# What following the log and skipped turns gain and cost

f22bb7cf is 0.10.0 while M still read under leases. It ran alternately with a newer commit, three times each, on a quiet 32-core machine, with no run to warm up.
The newer commit's scripts drove both builds, and every run passed its checks. A median that is over 10% worse is in bold. The changes were not timed apart.

## The hospital

The newer commit is 65187670, and the commands are [those of the last comparisons](cost-of-0.10.0.md#the-hospital). Later fixes to claims and to `LOCK`'s timeout were not timed here.
The host withheld 11, 9 and 0.5 s of processor time from the older runs, and 4, 1 and 0.5 s from the newer. So the last pair is the fairest.

| | Before | After |
|---|---:|---:|
| A trip in the first line, ms | 3.02, 3.00, 2.88 | 2.90, 3.02, 2.79 |
| The thirty actions, ms | 403, 408, 387 | 370, 338, 319 |
| Their trips | 103, 101, 104 | 90, 84, 84 |
| The mix: a view's p50, ms | 16.5, 13.0, 12.8 | 13.7, 14.4, 10.5 |
| Its p99 | 60, 49, 57 | 29, 41, 25 |
| An open's p50 | 5.6, 4.4, 4.5 | 4.7, 5.0, 4.3 |
| Its p99 | 25, 24, 13 | 12, 13, 12 |
| A save's p50 | 15.5, 14.1, 14.1 | 11.8, 13.4, 12.3 |
| Its p99 | 62, 70, 67 | 64, 67, 56 |
| A process's memory, MB | 2.16, 2.16, 2.17 | 2.22, 2.21, 2.22 |
| Records re-indexed a second | 4,835, 6,150, 6,786 | 6,193, 4,891, 6,274 |
| Contended vitals a second | 1,082, 999, 1,093 | 1,129, 1,230, 1,145 |
| At half of that: p50, ms | 16.9, 16.4, 17.1 | 16.4, 16.3, 16.2 |
| Its p99 | 30, 32, 35 | 24, 25, 24 |
| Contended visits a second | 247, 214, 216 | 354, 361, 369 |
| At half of that: p50, ms | 33, 31, 32 | 32, 33, 31 |
| Its p99 | 58, 45, 71 | 47, 54, 53 |
| **Contended phone edits a second** | 997, 1,114, 1,035 | 868, 880, 989 |
| At half of that: p50, ms | 17.4, 16.9, 16.9 | 18.2, 16.8, 16.5 |
| Its p99 | 39, 25, 25 | 26, 26, 34 |
| Adds a second to one file | 1,284, 1,232, 1,269 | 1,248, 1,262, 1,382 |
| A crowd's vitals a second | 1,038, 977, 1,019 | 1,016, 1,138, 1,126 |
| Their p50, ms | 57, 60, 59 | 57, 51, 52 |
| Their p99 | 106, 121, 112 | 109, 105, 100 |
| Tasks a second | 486, 231, 459 | 931, 1,422, 1,082 |
| **Records posted a second** | 4,643, 3,705, 4,723 | 2,576, 4,732, 3,393 |
| Cold records reported a second | 3,522, 4,483, 5,386 | 3,248, 5,573, 5,099 |
| Records stamped a second | 180, 179, 186 | 165, 189, 189 |
| Records imported a second, of ten nodes each | 3,047, 2,364, 2,730 | 2,432, 2,693, 2,721 |
| A screen on a pipe: p50, ms | 4.2, 5.4, 4.9 | 4.7, 4.9, 4.5 |
| Its p99 | 5.4, 7.7, 5.8 | 5.9, 6.4, 5.6 |
| On a terminal: p50 | 4.6, 5.5, 5.1 | 4.8, 5.2, 5.0 |
| Its p99 | 6.1, 6.4, 6.0 | 5.9, 6.3, 6.1 |
| 120 sign-ons at once: p50, ms | 249, 267, 250 | 268, 263, 249 |
| Their p99 | 258, 309, 277 | 315, 286, 266 |
| 120 sign-ons logged by time: p50, ms | 78, 67, 83 | 53, 54, 49 |
| Their p99 | 192, 154, 636 | 72, 78, 64 |

**Two medians are worse.** [A later entry](busy-counters.md#three-losses-looked-into) looks into why. Phone edits lost 15%, and every newer run was slower than every older one. Posting lost 27%, but its ranges overlap, and a run has only 500 records.

Of the [five losses of the last comparison](fewer-waits-timed.md), a view's p99 and an open's are won back. A view's p50, posting and the report are not.

## The comparison's rows

The newer commit is 186a3aa8, on another such machine, and the command is [the last comparison's](fewer-waits-timed.md#the-comparisons-rows). The host withheld under 2 s from each run.
The rows `idle`, `agent-loss`, `each-write`, `adds`, `mixes` and `depths` were again left out.

| | Before | After |
|---|---:|---:|
| Clinic requests a second with a p99 within 5 ms, thousands | 377, 457, 418 | 492, 420, 414 |
| Single requests, likewise | 107, 124, 161 | 121, 140, 140 |
| Durable writes a second, thousands | 234, 254, 227 | 224, 210, 231 |
| One durable set, p50 µs | 442, 360, 401 | 385, 475, 434 |
| One get from the agent, p50 µs | 7.6, 7.9, 7.6 | 7.9, 8.2, 7.6 |
| From the process | 0.66, 0.66, 0.67 | 0.67, 0.69, 0.67 |
| **Hand-overs of a hot lock a second** | 1,254, 1,659, 1,487 | 1,604, 1,246, 1,337 |
| Longest stall when the leader is killed, ms | 569, 570, 581 | 348, 356, 333 |
| From here on, 2 ms apart. A trip, ms | 2.75, 2.75, 2.75 | 2.75, 2.75, 2.75 |
| Hand-overs of a hot lock a second | 200, 198, 198 | 199, 198, 203 |
| A view's p99, ms | 4.6, 4.1, 4.2 | 4.0, 4.2, 4.6 |
| An open's | 4.7, 4.5, 5.0 | 4.7, 4.3, 4.7 |
| A serial save's | 78, 78, 82 | 78, 80, 78 |
| A pipelined save's | 14.4, 11.8, 13.4 | 12.3, 12.3, 14.7 |
| A deferred save's | 17.8, 17.3, 17.8 | 17.3, 18.4, 17.3 |

The hot lock's median fell by just over 10%, but its two ranges are nearly the same. Only the stall after the leader's death lies wholly outside its older range.
