# Past comparisons

[The manual](../docs/figures.md) has only today's figures. This file says which commits those are of, and keeps the tables that they replaced.

## 0.6.0's results

All the systems [took turns](benchmark-methods.md#the-comparison) on one 32-core AMD EPYC virtual machine with one virtual disk, which ran nothing else. Each figure is the median of three runs,
with the worst in brackets. A ratio says how many times better Larch is than the best peer, and is bold where it misses its goal.
The first version, the cached gets, the last three rows, ZooKeeper's pipelined save and the plots are from another machine of that kind, and from [slightly earlier code](#for-060).

| 2 ms apart | Larch | 0.5.0 | First version | Best peer | Ratio | Goal |
|---|---|---|---|---|---|---|
| View: p99 ms | 4.1 (4.7) | 3.9 (4.5) | 738 (755) | ZooKeeper 654 (671) | 158 | 10 |
| Open: p99 ms | 4.6 (5.2) | 6.9 (7.5) | 721 (738) | ZooKeeper 669 (671) | 146 | 10 |
| Serial save: p99 ms | 71 (101) | 76 (80) | 159 (159) | ZooKeeper 151 (210) | **2.1** | 2.2 |
| The same calls, [deferred](../docs/performance.md#deferred-writes) | 15.7 (17.3) | | | PostgreSQL, pipelined, 46 (49) | 2.9 | 2 |
| Pipelined save, with `atomic` | 12.3 (13.1) | 16 (18.4) | | The same | 3.7 | |
| Hand-overs/s of a hot lock | 205 (187) | 194 (193) | 78 (77) | PostgreSQL 97 (96) | 2.1 | 2 |

PostgreSQL's serial save took 176 ms (214), and ZooKeeper's pipelined one 62 (65). About 96% of Larch's reads were answered in the client's process.

| With no added delay | Larch | 0.5.0 | First version | Best peer | Ratio | Goal |
|---|---|---|---|---|---|---|
| Clinic, p99 within 5 ms: requests/s | 499,000 (463,000) | 644,000 (552,000) | 146,000 (144,000) | ZooKeeper 74,000 (73,000) | 6.7 | 5 |
| Mix, p99 within 5 ms: requests/s | 224,000 (135,000) | 274,000 (272,000) | 154,000 (151,000) | ZooKeeper 92,000 (85,000) | 2.4 | 2 |
| Durable writes/s | 291,000 (275,000) | 383,000 (377,000) | 239,000 (237,000) | ZooKeeper 93,000 (89,000) | 3.1 | 2 |
| Lone durable set: p50 µs | 352 (393) | 352 (385) | 885 (950) | ZooKeeper 819 (885) | 2.3 | 1.7 |
| Lone cached get: p50 µs | 0.67 (0.67) | 0.66 (0.67) | 217 (229) | Valkey 63 (63) | 93 | 4 |
| The same, with the process's own copies off | 5.3 (5.4) | 4.9 (5.3) | | The same | 12 | 4 |
| Hand-overs/s of a hot lock | 1,775 (1,775) | 1,940 (1,782) | 491 (454) | PostgreSQL 593 (497) | 3.0 | 2 |
| Longest stall, leader killed at 80,000/s: ms | 570 (571) | 570 (571) | | | | 1,000 ms |
| Longest write after an agent is killed: ms | 473 (489) | 384 (483) | | | | 1,000 ms |
| Busiest idle process: % of a core | 1.3 (2.0) | 2.0 (2.7) | | | | 5% |

The first plot has every trial of one search for the clinic's capacity, which for Larch was the best of its three. `release` is 0.5.0, and `baseline` the first version. The second is the worst of the three failovers. No session was lost in any.

![The p99 of views, opens and saves against the load, with no added delay](../docs/images/wait-against-load.png)

![Waits and requests/s at 80,000 requests/s, with the leader killed near the third second](../docs/images/failover.png)

### In trips

These are 2 ms apart, where a [trip](../docs/figures.md#trips) took 2.6 to 3.1 ms. The deferred saves are of the runs above, and the rest of this section is from other machines of the same kind.
Release 0.5.0 lacks these workloads, so it was built with a later `larch bench`.

| | Larch | 0.5.0 | Goal |
|---|---|---|---|
| Serial save: p50 for each write and lock call | 0.99 (0.99) | | 1.3 |
| Deferred save: p99 | 5.9 (**6.1**) | | 6 |
| Lone set or unlock: p50 | 1.0 (1.0) | 1.0 (1.0) | 1.2 |
| Lone kill, atomic group, increment or lock: p50 | 1.0 (1.0) | 1.8 (1.9) | 1.2 |
| Lone set, kill, increment or lock call from GT.M: mean | 0.96 (0.98) | | 1.2 |
| A turn at a header lock, with three reads and two sets, by 3 sessions | 2.9 (2.9) | 4.5 (4.6) | 3.5 |
| By 40 | 3.2 (3.2) | 3.1 (3.1) | 3.5 |
| By 300 | 2.8 (2.8) | 2.8 (2.8) | 3.5 |
| The same turn, deferred, by 3, 40 and 300 | 1.8, 2.4 (2.5) and 1.8 | | 2.5 |

They come from `bench/compare.py --rows each-write adds` and `bench/primitives/run.py --apart GT.M`.

### Other shapes of traffic

`bench/compare.py --rows mixes depths --mixes 101 102 103` runs [other hospitals' traffic](benchmark-methods.md#other-hospitals-traffic), 2 ms apart. Nothing was tuned on these seeds.

| | View, p99 ms | Open, p99 ms | Save, p99 ms | Save, p50 trips a call |
|---|---|---|---|---|
| `--mix 101` | 5.6 (6.3) | 6.4 (6.6) | 92 (92) | 0.96 (0.98) |
| On 0.5.0 | 3.5 (3.7) | 7.3 (7.5) | 107 (109) | 1.22 (1.22) |
| `--mix 102` | 8.1 (8.1) | 6.3 (6.8) | 107 (107) | 1.05 (1.07) |
| On 0.5.0 | 22 (26) | 18 (24) | 101 (107) | 1.05 (1.07) |
| `--mix 103` | 11.5 (12.6) | 7.5 (10.2) | 147 (176) | 1.04 (1.17) |
| On 0.5.0 | 26 (29) | 23 (25) | 117 (120) | 1.21 (1.21) |

Each save meets the goal of 1.3 trips a call. Against 0.5.0, the first mix's views and the last one's slowest saves are worse, though the host was busier during Larch's runs.

Records at the second subscript cost what those at the first do. A view's p99 was 5.4 ms (6.0) against 5.5 (5.6), and a run sent 5.3 MB (5.6) to the caches against 5.5 (5.7).

### With 1,000 agents

`bench/packet_link/many_agents.py --seconds 8` ran 80,000 requests/s on [the modelled link](../docs/internals/network.md#thin-links), for each release in turn. Each cell has all three runs.

| | View, p99 ms | Open, p99 ms | Serial save, p99 ms | The leader's packets/s |
|---|---|---|---|---|
| Larch, with `--budget 20000` | 25, 26, 23 | 24, 27, 24 | 117, 134, 105 | 27,000 to 27,900 |
| 0.5.0 | 26, 25, 25 | 28, 27, 28 | 143, 109, 124 | 26,800 to 27,000 |

The waits are level, though Larch's leader used 3.4 cores against 2.6.

### Where Larch wins least

- **The mix carries a fifth less than 0.5.0 did, and half in its worst run.** A fifth of its requests write to the hottest patients, so no cache helps, and the leader [no longer keeps hot records in memory](hot-records.md).
- **With no added delay, durable writes and the clinic's capacity are about a quarter lower than 0.5.0's.** Taking in a write costs the leader's thread about a third more.
- **A hot lock** 2 ms apart takes two trips for a turn of a get and a set. On loopback PostgreSQL did 857 a second on another machine, against which the ratio is 2.1.
  PostgreSQL's advisory locks are lost in a failover. ZooKeeper's survive one, and it did 507 and 75 a second.
- **A serial save is at its floor,** which is one trip for each of its calls. The peers take two, so the ratio of the medians is 1.9, and only deferring or pipelining goes further.
  The peers' p99 is noisy: on another machine the best was 180 ms, and the ratio 2.4.
- A client with fewer than four cores reaches its agent by a Unix socket and not shared memory, which makes a get that only the agent has about three times slower.

### Limits of the figures

- The search for a capacity is coarse, since one slow trial costs it 15% or more.
- The virtual cores waited for their host for under 0.2% of the CPU time used. A lone set or a hand-over passes a dozen threads that [spin](../docs/internals/network.md#threads), which the peers' don't.
  So on a host that is short of cores Larch can lose those two rows, as [an earlier version did](#on-a-busy-host).
- [Escrow](../docs/internals/escrow.md) stays closed on loopback, so the second table gains nothing from it.
- The pipelined save puts the write of the orders' header in its atomic group, and not in a call of its own.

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

In the clinic, 96 to 97% of reads were answered in the client's process.

The cache costs nothing measurable in the mix. With 512 sessions it carried 213,000 requests/s (183,000), against 210,000 (192,000)
with every agent at `--cache 0`. Those were three runs of 2 s each, in turn, at f0e472b, on a machine with other work (load average 16).

**How far to trust it.**

- These clusters have too few agents to be [crowded](../docs/internals/network.md#thin-links), so 0.5.0 differs little. In three runs at 3a333d3 a serial save's p99 was 73 to 76 ms,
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
