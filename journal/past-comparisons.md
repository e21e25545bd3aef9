# Past comparisons

[The manual](../docs/benchmarks.md) has only today's figures. This file says which commits those are of, and keeps the tables that they replaced.

## For 0.6.0

| Figures | Of |
|---|---|
| The clinic, mix, writes, sets and locks against the peers, and 1,000 agents | ac3bf85, beside 2476b9e. Before that, at 14ce3aa, the mix carried 147,000 requests/s and the hot lock 1,352. The save with passing reads is its trips times the trip of the same run. |
| The rest of those tables, and the plots | 14ce3aa, beside 2476b9e and 09bc493. After it changed only the routing of agents under a packet budget, which those runs don't set, and compactions on a disk that fills. |
| Trips, mixes, M, deferred writes, the clients and overload | The source at 64e298f. For workloads that 2476b9e lacks, it was built with the benchmark of 1d4d0b9. |
| Real FileMan | cc28a88, from [its second set of runs](fileman.md#a-second-set-of-runs) |

**The mix had regressed ninefold, and no test had shown it,** since it had not been timed since the cache's policy was rewritten. [One rule](records-and-holes.md#what-went) brought it from 31,000 requests/s to 147,000.
0.5.0 does 308,000. With 512 sessions the leader still makes five times its recalls. 0.5.0 kept strikes for each record, which we cut, so that seemed the first thing to try. [It wasn't the cause](hot-records.md).

That first sitting also ran the trip probe beside today's code alone, since old builds have none. It now runs only in the rows that are 2 ms apart.

| The first sitting, before that rule; two or three runs | Today's code | 2476b9e | Best peer |
|---|---|---|---|
| Serial save, p99 ms | 73 to 76 | 75 to 76 | ZooKeeper 147 to 155 |
| View, p99 ms | 3.9 to 4.1 | 3.5 to 3.7 | |
| Deferred save, p99 in trips | 6.1 to 6.4 | | |
| Save in mix 103, p99 ms | 99 to 101 | | |
| 1,000 agents: view, p99 ms | 24 to 29 | 24 to 25 | |
| 1,000 agents: open | 28 to 31 | 27 to 30 | |
| 1,000 agents: save | 115 to 130 | 115 to 132 | |

So the view's lead over 0.5.0 in the manual's table is noise, and with 1,000 agents the loss is smaller than the manual's three pairs suggest: over both sittings, 6 to 10% at the median.

## Up to 0.5.0

On 32-core AMD EPYC virtual machines with one virtual disk, which ran nothing else but shared their hosts. Each figure is the
median of three runs, with the worst in brackets. A ratio says how many times better Larch is than the best peer.

Larch (2647acb) and 0.3.0 (bc0678a) ran in turn on a calm host, three times with `--repeats 1`. `baseline` and the peers are older
figures, from another calm machine at ed081cf. Those marked † are from [a busy host](#on-a-busy-host), where the peer did better or the row alone was measured.
The row marked ‡ is of 3a333d3 and the peers, in turn on one machine.

| | Larch | 0.3.0 | `baseline` | Best peer | Ratio | Goal |
|---|---|---|---|---|---|---|
| View, 2 ms apart: p99 ms | 5.1 (5.4) | 5.0 (5.2) | 738 (738) | ZooKeeper 654 (654) | 128 | 10 |
| Open, 2 ms apart: p99 ms | 7.2 (7.9) | 7.6 (7.6) | 721 (755) | PostgreSQL 654 (654) | 91 | 10 |
| Serial save, 2 ms apart: p99 ms | 78 (86) | 130 (138) | 168 (201) | ZooKeeper 151 (197) | 1.9 | 1 |
| Pipelined save, against their serial one | 14.9 (18.4) | 16.3 (17.3) | 168 (201) | ZooKeeper 151 (197) | 10 | 5 |
| Clinic, p99 within 5 ms: requests/s | 831,000 (767,000) | 985,000 (912,000) | 160,000 (158,000) | ZooKeeper 79,000 (78,000) | 10 | 5 |
| Mix, p99 within 5 ms: requests/s | 327,000 (322,000) | 341,000 (272,000) | 155,000 (142,000) | ZooKeeper 96,000 (95,000) † | 3.4 | 2 |
| Durable writes/s | 422,000 (364,000) | 402,000 (363,000) | 223,000 (193,000) | ZooKeeper 103,000 (102,000) † | 4.1 | 2 |
| Lone durable set: p50 µs | 352 (352) | 369 (385) | 754 (786) | PostgreSQL 803 (868) | 2.3 | 1.7 |
| Lone cached get: p50 µs | 0.66 (0.66) | 0.64 (0.66) | 205 (217) | Valkey 57 (58) | 87 | 4 |
| The same, with the process's own copies off | 4.7 (5.3) | 5.0 (5.9) | 205 (217) | Valkey 57 (58) | 12 | 4 |
| Hand-overs/s of a hot lock | 1,943 (1,801) | 1,923 (1,659) | 569 (559) | PostgreSQL 891 (806) | 2.2 | 2 |
| The same, 2 ms apart ‡ | 192 (190) | | | PostgreSQL 101 (100) | **1.9** | 2 |
| Longest stall, leader killed at 80,000/s: ms | 568 (569) | 647 (660) | | | | 1,000 |
| Longest write after an agent is killed: ms | 470 (481) † | | | | | 1,000 |
| Busiest idle process: % of a core | 2.7 (2.7) † | | | | | 5 |

In the clinic, 96 to 97% of reads were answered in the client's process. [A real GT.M process](../docs/gtm.md) is compared with GT.CM on its own page.

The cache costs nothing measurable in the mix. With 512 sessions it carried 213,000 requests/s (183,000), against 210,000 (192,000)
with every agent at `--cache 0`. Those were three runs of 2 s each, in turn, at f0e472b, on a machine with other work (load average 16).

**How far to trust it.**

- These clusters have too few agents to be [crowded](../docs/network.md#the-packet-budget), so 0.5.0 differs little. In three runs at 3a333d3 a serial save's p99 was 73 to 76 ms,
  and a pipelined one's 15 to 16. Durable writes were 308,000 to 394,000 a second in six runs, against 345,000 to 424,000 for 8581e77 in turn, so they may have lost up to a tenth.
  The ranges of the mix, the lone set, the hot lock on loopback and the stall overlapped.
- The clinic's search is too coarse to tell the releases apart, since one slow trial costs it 15% or more. In four more runs each on a calm host,
  0.4.0 gave 695,000 to 895,000 requests/s, and 0.3.0 gave 630,000 to 997,000. On a very busy host both fell below 100,000.
  At a fixed 1,050,000 requests/s, in nine trials each, the p99 was 6.7 ms (8.9) against 0.3.0's 6.7 (9.7).
- ZooKeeper's best mix on any such machine is 131,000 requests/s, against which the ratio is 2.5. etcd's best lone set is 741 µs.
- The pipelined save puts the write of the orders' header in its atomic group, and not in a call of its own.
- `baseline` has a slow path in atomic groups, and is measured in the serial style only.

## On a busy host

The one comparison of 2647acb with the peers on a single machine met a busy host, and there **Larch lost the lone set and the lock**.
"Waited" is how long the virtual cores waited for the host, as a share of the CPU time used. In the runs of Larch and 0.3.0 above it was under 0.1%.
Systems take turns, so they may not have suffered equally.

| | Larch | Best peer | Ratio | Waited |
|---|---|---|---|---|
| View, 2 ms apart: p99 ms | 3.7 (3.7) | ZooKeeper 671 (671) | 183 | 3% |
| Open, 2 ms apart: p99 ms | 5.6 (6.3) | PostgreSQL 671 (671) | 119 | 3% |
| Serial save, 2 ms apart: p99 ms | 78 (80) | ZooKeeper 193 (206) | 2.5 | 3% |
| Pipelined save, against their serial one | 17.3 (18.4) | ZooKeeper 193 (206) | 11 | 3% |
| Clinic, p99 within 5 ms: requests/s | 317,000 (309,000) | ZooKeeper 17,000 (17,000) | 18 | 7% |
| Mix, p99 within 5 ms: requests/s | 285,000 (200,000) | ZooKeeper, as above | 3.0 | 1% |
| Durable writes/s | 299,000 (287,000) | ZooKeeper, as above | 2.9 | 1% |
| Lone durable set: p50 µs | 2,818 (3,015) | ZooKeeper 1,114 (1,114) | 0.4 | 11% |
| Lone cached get: p50 µs | 0.70 (1.09) | Valkey 57 (80) | 82 | 11% |
| The same, with the process's own copies off | 7.7 (7.9) | Valkey 57 (80) | 7.5 | 11% |
| Hand-overs/s of a hot lock | 286 (253) | PostgreSQL 597 (521) | 0.5 | 11% |
| Longest stall, leader killed at 80,000/s: ms | 570 (572) | | | 7% |
