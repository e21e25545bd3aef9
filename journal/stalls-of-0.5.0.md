# The stalls that 0.5.0 measured

These were in the manual, and some are from quieter machines than today's.

`tests/rig/stalls.py` measures them on real processes: three servers and four agents on one machine, under the
clinic load at 80,000 requests/s, with warm caches. A trial's figure is the longest call of four clients that
lock, read and write in a loop, from just before the fault until 3 s after it. Each row is 20 trials.

| Fault | Target, ms | Least | Median | Longest | On target | Load average |
|---|---|---|---|---|---|---|
| None | | 3 | 7 | 10 | | 9 |
| The leader is killed | 1,000 | 308 | 386 | 571 | 20 | 13 |
| The leader is frozen | 2,000 | 312 | 568 | 571 | 20 | 13 |
| The leader hands over | 100 | 6 | 10 | 14 | 20 | 9 |
| The leader is stopped cleanly | 100 | 7 | 12 | 43 | 20 | 8 |
| A follower is killed | 100 | 4 | 7 | 11 | 20 | 8 |
| A follower is frozen | 100 | 7 | 10 | 23 | 20 | 16 |
| An agent is killed: the wait of a write to what it had cached | 1,000 | 315 | 413 | 545 | 20 | 36 |
| An agent is killed: from its client's last ping until 400 locks are free | 10,000 to 11,000 | 10,118 | 10,128 | 10,206 | 20 | 51 |

The machines had 32 AMD EPYC cores. The killed and the frozen leader are of commit 2647acb, and rows with a load
average under 10 of 2f34adc, all with nothing else running. The frozen follower is of f0e472b, beside some other work.
The killed agent is of an earlier commit, on a machine so busy that calls often took over 100 ms with no fault.

These rows are of `7e886f4`, with [a crowded leader](../docs/internals/network.md#thin-links):
`--crowded --rate 10000 --sessions 600 --warm-up 3`, on four cores of a machine with a load average of 35 to 46.

| Fault, beside a crowd | Trials | Least, ms | Median | Longest | On target |
|---|---|---|---|---|---|
| The leader is killed | 8 | 407 | 573 | 581 | 8 |
| The leader is frozen | 8 | 364 | 568 | 582 | 8 |
| The leader hands over | 8 | 13 | 17 | 21 | 8 |
| The leader is stopped cleanly | 8 | 14 | 24 | 54 | 8 |
| An agent is killed: the wait of a write to what it had cached | 8 | 275 | 394 | 465 | 8 |

Such a leader may send agents through a follower. If that follower is lost, they stall for 60 ms and a new attachment, and beyond 32 of them for 1 ms more each.
So **the target is missed on a very busy machine, and with more than about 50 agents behind one follower**. An agent stalls for about a second if it is older than 0.5.0,
or its own connection to the leader has broken since it was sent away. One that can't reach the leader, and moves to a follower that has carried nobody in this term,
may hold up a write to what it cached for 0.5 s.

These rows are of `55f1b4b`, with `--busy 32 --faults no_fault relay_crash silent_relay` added, on six cores of a machine with a load average of 167 to 181.
On three or four cores the medians were 84 to 107 ms, and the longest 163.

| Fault, of a follower that carries a timed agent | Trials | Least, ms | Median | Longest | On target |
|---|---|---|---|---|---|
| None | 20 | 22 | 38 | 98 | |
| It is killed | 20 | 66 | 87 | 121 | 18 |
| It is frozen | 20 | 43 | 81 | 125 | 18 |

## Which misses were the machine's

On a machine with a load of 20 to 40, four cases had missed at ten times. We ran them three times more on an idle one, at a5fa36b.

| The bystander's longest wait, ms | Busy | Idle |
|---|---|---|
| `listings` | 109 | 9 to 11 |
| `thin_servers`, whose link needs 797 | 800 to 912 | 806 to 812 |
| `chart_merges` | 19 to 106 | 27 to 45 |
| `large_values` | 75 to 119 | 67 to 108 |

So only the last is ours. It passed 100 ms in two rows of six, both at 130 MiB a second or less, and we haven't found why. The 15 minutes of `scratch_tables` were not run again.
