# Runs on many machines, up to release 0.6.0

[The last section](#release-060-against-its-goals) is of 0.6.0. The rest is of 0.5.0, and was the manual's page at 2476b9e. Its goals were set in idle round trips, and not in trips. [What came next](many-machines.md) has its own entry.

## Method

- The servers are 8-core AMD EPYC virtual machines with `memory = "8GiB"`. Client machines have one core.
- Each client machine runs one agent and one part of `larch bench clinic`, which checks every answer.
- The database starts with 260,000 patients: 35 million nodes and 1.4 GB on disk, against 256 MiB in an agent's cache. Every save adds to it.
- The idle round trip is the median of UDP echoes from 20 client machines to the servers, just before the run. Packets pass through tunnels
  that use the machines' own cores, so a real network would do better.
- Each figure is from one run, on shared hosts. Steal is in percent of one core, and came in bursts of up to four cores.
- The code is that of commit 661ccb1. Rows marked † are of release 0.4.0 or shortly before, on quicker hosts. Rows marked ‡ are of fa9e3e1, whose leader
  neither left a busy host nor replaced a slow keeper; in the slowest of those the servers ran 2724ca4.

The final check of the database passed after the ‡ runs, and after the † runs of three servers on 300 machines. It was not made for the others.

## Today's peak

6,000 sessions and 80,000 requests/s, on three servers. The goal for a p99 is 15 idle round trips, or 100 for a serial save. Bold figures miss them.

| p99, ms | Seconds | Round trip | Leader's steal | View | Open | Save | Save, in round trips |
|---|---|---|---|---|---|---|---|
| 300 machines | 300 | 2.84 | 5 | 11 | 16 | 222 | 78 |
| Pipelined | 20 | 2.61 | 7 | 8.7 | 14 | 27 | 10 |
| One server down | 205 | 2.42 | 15 | 16 | 24 | **294** | **121** |
| The same † | 300 | 1.52 | | 6.7 | 8.9 | 88 | 58 |
| 1,000 machines, 996 of them clients | 60 | 3.01 | 10 | 24 | 36 | **336** | **112** |
| Those, pipelined | 20 | 2.71 | 26 | 16 | 22 | **43** | **16** |
| 1,000 machines ‡ | 40 | 2.42 | 29 | 20 | 27 | **319** | **132** |
| The same ‡ | 60 | 2.33 | 83 | **80** | **109** | **822** | **353** |
| The same ‡ | 60 | 2.57 | 60 to 330 | **671** | **705** | **5,235** | **2,033** |
| `baseline`: 297 agents on 33 machines, 26,000 patients | 12 | | | 3,087 | 3,087 | 721 | |

A serial save is 23 writes in a row, 21 of them through escrow. In the first row its median was 113 ms, and the servers used 57, 39 and 35% of their cores,
including threads that spin. With one server down, the slow spells came while the leader's steal was 21 to 46%.

On 1,000 machines the leader took 12,000 packets a second and sent 14,000, its tunnel was 57% busy, and no agent went through a follower.

`baseline` has no cache. Even at 20,000 requests/s its view's p99 was 638 ms.

## Failures at that peak

A clinic is eight machines. The targets for a single request are 1 s after a crash and 2 s after a silent loss, and the p99 should be back within 5 s.

| Second | Fault, on 300 machines | Longest view, open or save | p99 back after | Sessions lost |
|---|---|---|---|---|
| 7 | The leader loses power | 1.14 s | 1.5 s | 0 |
| 30 | An operator moves the lead | 0.44 s | | 0 |
| 39 | The leader is cut off for 13 s | 2.17 s; one request, 1.40 s | 3.5 s | 0 |
| 61 | A clinic is cut off for 8 s | Its own; others', 0.59 s | 1 s from its return | 0 |
| 78 | A clinic is cut off for 17 s | Its own; others', 0.56 s | 1 s from its return | That clinic's 161 |
| † | An agent whose 400 clients hold locks is killed | 0.14 s | | Those clients'. The locks were free 10.2 s later |
| † | The leader's machine is destroyed | 0.99 s | 2 s | 0 |
| † | Its replacement copies 1.5 GB in 22 s | 0.58 s | | 0 |

Cut-offs of exactly 5 and 15 s are part of the fault rig.

| The leader of 1,000 machines loses power | Longest request | Longest action | p99 back after | Sessions lost |
|---|---|---|---|---|
| First run ‡ | 0.78 s | 1.75 s | 3 s | 0 |
| Second | 0.70 s | 1.88 s | About 3 s, as the run ended | 0 |
| Third, with the survivors' steal at 39 and 85 | **1.02 s** | 2.98 s | **8.5 s** | 0 |

In each, requests flowed again within about a second. What lasts longer is the queue for the clinic's one header lock, which
has since become quicker. That has been measured only on [a model of these machines](trips-in-a-save.md#with-1000-agents).
In the first run the lead was later moved to the restarted server, and the p99 then stayed at 0.3 to 0.8 s for the remaining 16 s. That server's steal was not recorded.

## Headroom

60,000 sessions on 300 machines in the serial style, for 12 to 15 s after a warm-up. The goal is 800,000 requests/s with a view's p99 within 50 ms.

| Servers | Requests/s | View p50, p99 | Open p99 | Save p99 | CPU: leader | Followers | Clients |
|---|---|---|---|---|---|---|---|
| 3 | 797,000 | 16, 47 ms | 59 ms | 1,074 ms | 61% | 59 to 67% | 11% |
| 3 | 985,000 | 23, **71 ms** | 92 ms | 1,711 ms | 62% | 61 to 64% | |
| 3 | 1,172,000 | 45, **143 ms** | 176 ms | 3,288 ms | 62% | 64 to 69% | |
| 5 † | 800,000 | 10, 29 ms | 43 ms | 654 ms | 64% | 48 to 66% | 13% |
| 5 † | 1,185,000 | 18, **54 ms** | 86 ms | 1,409 ms | 54% | 53 to 65% | 12% |
| 5 † | 1,407,000 | 66, **294 ms** | 403 ms | 5,235 ms | 50% | 50 to 63% | 12% |

So the most within 50 ms is about 800,000 on three servers, and somewhat under 1,200,000 on five. **Three servers have little margin.** In their rows one follower's steal was 58 to 75.

No machine's cores are full. These are the limits:

| Limit | At these loads |
|---|---|
| Packets | A server's link queues from about 30,000 a second each way on quick hosts, and half that on slow ones, whatever their size. The leader sends 70 to 80% of the agents through two followers. |
| The one thread that applies the log | 40 to 51% of a core at 800,000 requests/s, and about 75% at 1,300,000. |
| The clinic's one header lock | It is wanted 20 times a second. Once a write takes about 35 ms, it queues without bound: those saves, one in 150 or fewer, took up to 17 s. |

Escrow is closed at these loads, since it costs packets.

## 1,000 agents on one machine

`larch up --agents 1000` carried 60,000 sessions and 80,000 requests/s on 32 cores, with 26,000 patients. These are the ranges of three runs of 12 s at d2e05ad, in turn with 0.4.0.

| | 0.5.0 | 0.4.0 |
|---|---|---|
| A view's p99, ms | 5.0 to 5.4 | 5.2 to 6.0 |
| A save's p99, ms | 23 to 41 | 18 to 38 |
| The longest set after `kill -9` of the leader, ms | 571 to 642 | 573 to 667 |

The p99 was back within 2 s, and no session was lost. An agent took 21 MB, and the leader 890 MB.
On a machine that had other work, both releases had a view's p99 of about 0.3 s and a save's of over 4 s. There a killed leader of 0.5.0 left saves at several seconds for the rest of the run.

## Release 0.6.0 against its goals

Three servers carry the clinic's peak from 300 machines and from 1,000, and ten times that peak from 300. Every answer was right in every run, and only dead or long cut-off clients lost sessions.
Views, opens and native clients' deferred saves meet their goals on 300 machines. Deferred saves from M have not been measured there. **Awaited saves mostly miss theirs, and so do the unseen mixes, the tenfold load, and the recovery on 1,000 machines.** Bold figures are misses.

### Method

- The servers are three 8-core AMD EPYC virtual machines, with `memory = "8GiB"` and `packet_budget = 20000`. We chose a calm one to lead.
- Each client machine has one core, and runs one agent and one part of `larch bench clinic`, which checks every answer.
- The database starts with 260,000 patients: 35 million nodes and 1.4 GB on disk, against 256 MiB in an agent's cache. Every save adds to it.
- Packets pass through tunnels that use the machines' own cores, so a real network would do better. The hosts are shared, and their processors differ.
  [Steal](../docs/runbook.md#a-busy-host) is in percent of one core.
- Waits are given in ms, and in brackets in trips of the same run. A trip's own p99 was two to four times its median.
- Each row is one run of release 0.6.0, of 10 to 20 s after a warm-up.

The final check of the database passed after each mix, and after all the other runs on 300 machines. For nine of those it also found each acknowledged save, the run with failures among them.

### The peak on 300 machines

6,000 sessions make 80,000 requests/s. In the M clinic each session is a `mumps` process, and the same actions make 96,000 requests/s.
An awaited save has 23 writes and lock calls, or 33 in M.

| p99 | Trip, ms | View | Open | Save | Save, in trips a call |
|---|---|---|---|---|---|
| Goal, in trips | | 5 | 6 | Deferred 10, from M 20 | Awaited 1.8 |
| Awaited | 3.4 | 8.0 (2.3) | 16 (4.6) | 235 | **3.0** |
| Deferred | 3.2 | 8.7 (2.8) | 9.7 (3.1) | 26 (8.2) | |
| M, awaited | 3.5 | 10 (2.9) | 12 (3.4) | 147 | 1.3 |
| One server down, awaited | 3.5 | 10 (2.9) | 13 (3.6) | 189 | **2.4** |
| One server down, M, awaited | 5.0 | 23 (4.6) | 25 (4.9) | 436 | **2.6** |

An awaited save's median was 0.8 to 1.2 trips a call. Its p99 follows the hosts: a slow spell slows all of a save's calls, and in the rows that miss, a bare trip's p99 was 2.8 to 3.6 times its median.
In the row that meets the goal it was 2.0 times. In the first row the leader sent 14,000 packets a second, and the servers used 55, 51 and 39% of their cores, including threads that spin.

### Other hospitals' traffic

These mixes were not used for tuning, and have 80,000 patients. In all three, every save passes through a header lock, and the hottest definitions change 11 to 13 times a second.

| p99 | Trip, ms | View | Open | Save |
|---|---|---|---|---|
| `--mix 23`, whose views write an audit row: awaited | 3.5 | **21 (6.0)** | 20 (5.9) | **197 (2.1 a call)** |
| `--mix 21`, with bursts, an index and tangled saves: awaited | 3.3 | **56 (17)** | **54 (16)** | **503 (4.7 a call)** |
| `--mix 22`, with all of those and records at the second subscript: awaited | 3.7 | **51 (14)** | **39 (10)** | **369 (3.0 a call)** |
| The plain clinic with bursts, awaited | 3.5 | 11 (3.2) | 12 (3.3) | 143 (1.8 a call) |
| The same, with 25 hot edits a second | 3.6 | **36 (9.9)** | **39 (11)** | **248 (3.0 a call)** |

The limit is the leader's packets. Each edit recalls a definition from hundreds of agents, so the leader sends 12,000 to 19,000 packets a second on average, against its budget of 20,000, and a burst has to queue.
The goals also allow nothing for what these actions add: a durable write in a view, a look-up in an index, or a turn at a header lock.

### Failures at the peak

The saves are awaited, and a clinic is eight machines. No action should take over 1.5 s after a crash or 2.5 s after a silent loss, and the p99 should be back within 3 s.
The plot leaves out the clinics that were cut off.

![Waits and requests/s through a series of faults on 300 machines](images/faults-on-machines.png)

| Second | Fault | Longest view, open or save | p99 back after | Sessions lost |
|---|---|---|---|---|
| 21 | The leader loses power | 1.15 s | 2 s | 0 |
| 38 | An operator moves the lead | 0.36 s | | 0 |
| 48 | The leader is cut off for about 10 s | 1.23 s | 2 s | 0 |
| 51 | An agent whose 400 `mumps` processes hold locks is killed | 0.29 s | | Those 400. Their locks were free 10.1 s later. |
| 72 | A clinic is cut off for about 5 s | 7.6 s in that clinic, and 0.55 s elsewhere | | 0 |
| 84 | A clinic is cut off for about 15 s | Elsewhere, 0.20 s | | That clinic's 160 |

How well the p99 recovers depends on the host of the server that takes over. The same load had a save's p99 of 159 ms under a leader with a steal of 3, and 352 under one with 75.

### Clinics far away

Half of the 300 machines have 20 ms added to their round trip, and links of 20 Mbit/s. The goal for a deferred save's p99 is 250 ms.

| p99, ms | View | Open | Save |
|---|---|---|---|
| The distant machines, deferred | 54 | 51 | 122 |
| The near machines meanwhile, deferred | 8.4 | 8.7 | 37 |

### 1,000 machines

997 client machines carried the same peak. The goals are one and a half times those above.

| p99 | Trip, ms | View | Open | Save |
|---|---|---|---|---|
| Awaited, in a slow spell of the hosts | 7.3 | **69 (9.4)** | **80 (11)** | **570 (3.4 a call)** |

In that run a bare trip's p99 was 52 ms. A minute later, the awaited clinic's p99 over all actions was 100 to 150 ms, and the leader sent 15,000 packets a second.

The leader then lost power. No session was lost, the longest request took 1.08 s and the longest action 1.76 s, and the final check found every acknowledged save.
**The p99 did not come back:** it stayed at 400 to 640 ms for the remaining 15 s. Every write then needed the one remaining follower, whose host stole 1.4 cores from it.

### Headroom

60,000 sessions on 300 machines make 794,000 requests/s, with deferred writes. In these two runs cached reads [didn't wait for those writes](bugs/k20-passing-read-overtakes-write.md), as they now must, so expect slower saves.
The goal for a save's p99 is 100 ms. A trip took 5.5 to 5.8 ms under this load.

| p50 and p99, ms | View | Open | Save | Followers' steal |
|---|---|---|---|---|
| First run | 14, 57 | 24, 90 | 76, **248** | 38 and 87 |
| Second | 12, 39 | 20, 61 | 63, **155** | 13 and 27 |

| In the second run | CPU | Packets a second, in and out | Bytes out |
|---|---|---|---|
| The leader | 72% | 20,800 and 20,000 | 34 MB/s |
| The followers, which carried half the agents | 58 and 62% | About 12,000 each way | 15 MB/s |
| A client machine | 15% | 200 each way | |

**The limit is the leader's packets, and the one thread that handles them.** It sent its whole budget, so every call queued for about three trips, and a save makes three such calls one after another.
The thread that applies the log was 41% busy. The clinic's one header lock, which is wanted 20 times a second, had a p99 of 143 ms, and is the next limit. [Escrow](../docs/internals/escrow.md#when-it-is-open) is closed at this load.
