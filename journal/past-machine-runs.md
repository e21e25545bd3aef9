# Runs on many machines, up to release 0.5.0

This was the manual's page at 2476b9e. Its goals were set in idle round trips, and not in trips. [What came next](many-machines.md) has its own entry.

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
