# What fewer waits gain and cost

a7b0cba8, which is 0.10.0 before the clock's deadline, held output and followed pointers, ran alternately with 560fd66d. Each ran three times on a quiet 32-core machine, with no run to warm up.
The newer commit's scripts drove both builds, and every run passed its checks. The host withheld under 3 s of processor time from each.
Later commits were not timed. They include d2d88465, which reverts one change to how a transaction keeps its reads.

## The hospital

The commands are [those of the last comparison](cost-of-0.10.0.md#the-hospital). A median that is over 10% worse is in bold.

| | Before | After |
|---|---:|---:|
| A trip in the first line, ms | 2.86, 2.94, 2.92 | 2.94, 2.95, 3.08 |
| The thirty actions, ms | 768, 743, 774 | 378, 412, 437 |
| Their trips | 237, 221, 233 | 95, 107, 101 |
| **The mix: a view's p50, ms** | 9.6, 10.7, 10.5 | 10.5, 13.2, 13.1 |
| **Its p99** | 33, 44, 40 | 57, 57, 45 |
| An open's p50 | 4.4, 4.6, 4.6 | 4.5, 4.9, 4.9 |
| **Its p99** | 12, 18, 17 | 24, 25, 25 |
| A save's p50 | 16.2, 17.8, 18.7 | 14.8, 14.9, 15.3 |
| Its p99 | 167, 169, 206 | 66, 51, 73 |
| A process's memory, MB | 2.17, 2.18, 2.17 | 2.14, 2.14, 2.14 |
| Records re-indexed a second | 5,733, 5,589, 5,989 | 6,587, 6,461, 6,344 |
| Contended vitals a second | 75, 65, 65 | 1,310, 1,285, 1,207 |
| At half of that: p50, ms | 18.3, 16.3, 14.9 | 16.0, 15.6, 16.4 |
| Its p99 | 50, 48, 35 | 24, 57, 37 |
| Contended visits a second | 48, 43, 39 | 207, 244, 243 |
| At half of that: p50, ms | 48, 52, 62 | 32, 34, 35 |
| Its p99 | 101, 126, 133 | 47, 66, 68 |
| Contended phone edits a second | 12.3, 12.0, 11.7 | 1,083, 1,114, 1,064 |
| At half of that: p50, ms | 31, 40, 34 | 18, 16, 17 |
| Its p99 | 50, 80, 53 | 29, 26, 42 |
| Adds a second to one file | 73, 78, 74 | 1,253, 1,424, 1,333 |
| A crowd's vitals a second | 19, 66, 64 | 1,153, 1,013, 1,117 |
| Their p50, ms | 277, 923, 956 | 52, 55, 54 |
| Their p99 | 3,322, 1,149, 1,219 | 98, 100, 101 |
| Tasks a second | 53, 26, 19 | 431, 391, 185 |
| **Records posted a second** | 3,891, 5,186, 3,841 | 3,795, 3,071, 3,138 |
| **Cold records reported a second** | 6,524, 6,011, 4,917 | 5,324, 4,318, 4,675 |
| Records stamped a second | 174, 174, 172 | 189, 175, 179 |
| Records imported a second, of ten nodes each | 37, 37, 37 | 2,609, 2,509, 2,683 |
| A screen on a pipe: p50, ms | 61, 60, 62 | 4.2, 5.2, 4.9 |
| Its p99 | 64, 65, 68 | 5.1, 6.1, 6.4 |
| On a terminal: p50 | 5.3, 5.5, 5.8 | 4.6, 5.1, 5.2 |
| Its p99 | 7.0, 6.8, 6.6 | 5.4, 5.7, 6.2 |
| 120 sign-ons at once: p50, ms | 866, 787, 959 | 219, 259, 241 |
| Their p99 | 1,582, 1,465, 1,734 | 262, 310, 267 |
| 120 sign-ons logged by time: p50, ms | 465, 474, 579 | 87, 293, 281 |
| Their p99 | 848, 807, 1,046 | 201, 363, 366 |

**Five medians are worse, and we have not established why.** A view's p50 rose by 25% and its p99 by 42%, and an open's p99 by 42%. The report lost 22%, and posting 19%.
The p99s rest on 193 views and 34 opens a run, but every newer run was worse than every older one.

These are guesses from reading, since the changes were not timed apart.

- This database has 2,000 patients, so its files used to come whole within a few views. They now [come only once a sample is read](following-pointers.md), and more views make a fetch. With 20,000 patients on 50 agents, a view's misses fell from 5.7 to 1.2.
- A commit with a deadline can't use escrow, which costs a view or an open that reads the clock about a trip.
- The report has only 500 records, and a rule must earn its first few hundred before any are handed over in advance. Reports of 2,000 did not slow.

## The comparison's rows

These ran on another such machine. The rows `idle`, `agent-loss`, `each-write`, `adds`, `mixes` and `depths` were left out for want of time.

```sh
bench/compare.py --larch "$LARCH" --peers --release none --baseline none --repeats 1 --seconds 1 \
  --rows get set lock mix writes clinic failover far-lock waits deferred
```

| | Before | After |
|---|---:|---:|
| Clinic requests a second with a p99 within 5 ms, thousands | 404, 424, 463 | 329, 450, 408 |
| Single requests, likewise | 119, 136, 124 | 144, 140, 165 |
| Durable writes a second, thousands | 229, 214, 244 | 283, 268, 209 |
| One durable set, p50 µs | 426, 410, 369 | 475, 426, 401 |
| **One get from the agent, p50 µs** | 6.7, 6.5, 6.5 | 6.5, 7.6, 7.4 |
| From the process | 0.69, 0.70, 0.67 | 0.66, 0.69, 0.66 |
| Hand-overs of a hot lock a second | 1,534, 1,448, 1,549 | 1,644, 1,436, 1,521 |
| Longest stall when the leader is killed, ms | 570, 570, 571 | 595, 572, 571 |
| From here on, 2 ms apart. A trip, ms | 2.82, 2.75, 2.69 | 2.82, 2.75, 2.82 |
| Hand-overs of a hot lock a second | 198, 199, 201 | 191, 203, 196 |
| **A view's p99, ms** | 4.1, 4.3, 4.0 | 4.9, 4.1, 4.9 |
| An open's | 4.5, 4.9, 3.9 | 4.9, 5.1, 4.5 |
| A serial save's | 82, 80, 78 | 82, 78, 78 |
| A pipelined save's | 13.1, 12.3, 11.0 | 12.6, 12.3, 16.0 |
| A deferred save's | 17.8, 17.8, 17.3 | 18.4, 17.3, 19.9 |

The get rose by 14% and the view's p99 by 19%, each in two runs of three. The agent now notes every session's reads, where it used to begin at a miss or a step. That may explain the get, but it was not timed apart.
