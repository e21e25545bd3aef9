# Where the time goes at full size

One 32-core machine can't hold either target: 20,000 M processes want 20 machines, and 300 cold caches want 300. So these questions need more.

| Question | The smallest cluster that answers it |
|---|---|
| At Larkfield's peak, how far is a view, an open and a save from its own computing and one trip, and what fills the gap? | Three 8-core servers, and 300 one-core machines |
| How much of a large site's 8,000 actions a second is carried, and which thread or lock stops the rest? | Three 8-core servers, and twenty 8-core machines |

## Method

The load is the hospital's mix, [run in parts](benchmark-methods.md#on-many-machines) with `--breakdown`, with default settings and one of three servers stopped. The data fits in memory.
The machines are AMD EPYC virtual machines on shared hosts, and packets pass through tunnels that use their cores. Each column is one run. Unless it says otherwise, every answer and the database passed their checks.

**The limit** of an action is its own time on a local file, on the same machine, and one trip, which was measured beside the load. It must commit once, and all its reads could come with that.
A phase's limit is one machine's share of that computing, over its cores, and a trip. Threads spin before they sleep, so their cores overstate their work.

## Before: a7b0cba8

| | Larkfield | A large site |
|---|---:|---:|
| Machines, and M processes | 300, and 6,000 | 20, and 2,000 |
| Actions a second: offered, and carried | 130, 132 | 8,000, **249** |
| A trip, ms | 4.5 | 4.8 |
| **All sign on:** the limit, s | 0.76 | 0.45 |
| Half of the machines had finished; 90%; the last | 83; 105; 106 | 29; 34; 34 |
| **Three cold views each:** the limit | 0.06 | 0.04 |
| Half; 90%; the last | 5.7; 5.8; 6.1 | 0.9; 1.2; 1.2 |
| **All sign off:** the limit | 0.01 | 0.01 |
| Half; 90%; the last | 1.7; 1.8; 1.9 | 0.7; 0.8; 1.2 |
| **A view:** p50 and p99, ms (their limits) | 73, 237 (6.3, 17) | 42, 135 (6.0, 35) |
| An open | 12, 72 (5.7, 16) | 20, 59 (5.4, 37) |
| A save | 70, 1,053 (8.4, 20) | 4,688, 65,882 (7.8, 36) |
| **The quickest 90% of views,** mean ms: computing; missed reads; commits; the rest | 5; 56; 4; 8 | 9; 22; 10; 1 |
| Of saves | 10; 20; 43; 4 | 38; 32; 4,861; 4,921 |
| **The slowest 1% of views** | 11; 269; 25; 8 | 12; 112; 14; 19 |
| Of saves | 66; 190; 1,115; 512 | 251; 394; 14,080; 55,416 |
| Those saves' commits and claims; lost tries; awaited calls | 35; 10; 1 | 69; 35; 60 |
| **The median client in the mix:** share of its cores busy | 4% | 8% |
| **The leader:** cores busy, of 8; withheld by its host | 4.7; 0.4 | 3.5; 1.2 |
| Its packets and MB sent a second | 10,300; 12.3 | 3,100; 1.7 |
| Its disk's busy time | 24% | 46% |

The large site has only 2,000 processes because 20,000 could not sign on. After 72 s, 1,104 had, and 16,861 were in awaited lock calls. We stopped it there.

**The machines mostly waited, so it is coordination that must change.** No machine was a straggler: the slowest 1% of actions were spread over them, and the time from 90% to the last was under a second.

- A view waited for 5.5 reads in a row. Each took two trips, behind other agents' wide fills.
- A save waited for the file's header. It reads the clock under that lock, so the lock was really held across two commits, and a file took about 55 adds a second. The slowest were those that add to most files: `register`, `address` and `visit`.
- Beyond that rate runs fell back to awaited calls, which are slower still. That is "the rest".

## With the clock's deadline, and pointers

| | Larkfield, 700a4ae2 | A large site, 5c41d234 |
|---|---:|---:|
| M processes | 6,000 | 6,000 |
| A trip, ms | 4.5 | |
| All sign on: half; 90%; the last, s | 25; 36; 38 | 14 for the last |
| A view: p50 and p99, ms (their limits) | 14, 50 (4.8, 13) | |
| An open | 6.7, 21 (4.3, 11) | |
| A save | 35, 149 (6.8, 17) | |
| The quickest 90% of saves, mean ms: computing; missed reads; commits; the rest | 9; 8; 17; 1 | |
| The slowest 1% | 32; 47; 112; 29 | |

The large site was offered 2,000 actions a second, and began at about half of that. **It had not drained after three minutes,** so we stopped it, and have no table or check of it.
One agent's processes had by then made 22,942 awaited calls, against 2,034 ordinary runs. They were adding vitals, which locks the hoped-for record before the header, so each loser walks on to the next record and waits again.
The leader had also called a steward, which adds a trip to each turn at a header.

## After: cbfa1706, and 560fd66d for the large site

This code also has held output, cheaper commits and pacing, and crowds keep their place in line. The large site's routines were in a shared library (`--library`), and Larkfield's were not.

| | Larkfield | A large site |
|---|---:|---:|
| Machines, and M processes | 300, and 6,000 | 20, and 6,000 |
| Actions a second: offered, and carried | 130, 132 | 1,000, 986 |
| A trip, ms | **7.9** | 3.9 |
| **All sign on:** the limit, s | 0.86 | 1.5 |
| Half of the machines had finished; 90%; the last | 75; 84; 87 | 5.3; 6.9; 7.0 |
| **Three cold views each:** the limit | 0.08 | 0.12 |
| Half; 90%; the last | 5.2; 5.7; 6.9 | 1.8; 2.4; 3.0 |
| **All sign off:** the limit | 0.02 | 0.02 |
| Half; 90%; the last | 2.0; 3.0; 3.4 | 0.9; 0.9; 1.0 |
| **A view:** p50 and p99, ms (their limits) | 29, 197 (11, 44) | 17, 92 (4.8, 14) |
| An open | 16, 78 (11, 44) | 9.4, 38 (4.2, 14) |
| A save | 59, 490 (14, 46) | 41, 587 (6.8, 18) |
| **The quickest 90% of views,** mean ms: computing; missed reads; commits; the rest | 3; 9; 10; 7 | 4; 6; 4; 3 |
| Of saves | 9; 11; 38; 2 | 11; 5; 29; 0 |
| **The slowest 1% of views** | 8; 57; 36; 169 | 7; 97; 5; 6 |
| Of saves | 31; 96; 210; 606 | 29; 242; 475; 3 |
| Those saves' commits and claims; lost tries; awaited calls | 3.7; 1.0; 34 | 3.9; 1.1; 0 |
| **The median client in the mix:** share of its cores busy | 3% | 12% |
| **The leader:** cores busy, of 8; withheld by its host | 2.9; 0.8 | 5.5; 0.5 |
| Its packets and MB sent a second | 8,000; 3.2 | 9,000; 6.1 |
| Its disk's busy time | 19% | 32% |

**Larkfield's run is worse than that of 700a4ae2, and we can't say how much of that is the code.** Its hosts were far busier: the follower lost 2.3 cores against 0.07, the limit's p99 was 44 ms against 13, and the lead seems to have moved.
In trips its p99s are 20, 7.8 and 49, against 12.5, 5.3 and 36 then, and 44, 13 and 193 before. Its slowest actions made many awaited calls, so some processes had given up on runs. We kept no run logs to show why.
Only alternate runs on one cluster can settle it.

These are the other runs of the large site. All had 100,000 patients, and were offered 2,000 actions a second.

| Code | Processes | The last sign-on | Carried | p99 of a view, an open and a save, ms |
|---|---:|---:|---:|---:|
| a97c9d49 | 20,000 | 6,032 in 195 s, and stopped | | |
| a97c9d49, with stewards switched off | 6,000 | 10.4 s | 1,281 | 473, 355, 26,913 |
| 373dab12, library | 20,000 | 1,909 in 79 s, and stopped | | |
| The same, with stewards switched off | 20,000 | 450 in about 25 s, and stopped | | |
| 373dab12, library | 6,000 | 5.3 s | 1,891 | 91, 78, 1,285 |
| The same, with stewards switched off | 6,000 | 6.5 s | 1,820 | 123, 76, 3,401 |
| 560fd66d, library | 20,000 | 845 in about 43 s, and stopped | | |

We had guessed that stewards caused the collapses, since they add a trip to every turn. Without them the crowd collapsed just the same, and the mix was no better. So their rule is unchanged.

## What stands in the way

No load that we tried holds a save's p99 within 100 ms. Medians are 1.5 to 6 times their limits, and the p99s up to 33 times. Clients are idle, so it is still coordination.

1. **Turns at headers.** At 1,000 actions a second, 59% of quick saves lose a try, and commits and claims are two thirds of a save. The slowest are `visit` and `book`, which claim several headers, and so join those files' lines into one. Commits go in the order of turns, so one slow host or cold read stalls everybody behind it.
2. **A crowd of 20,000 swings between the claims and the lock's queue.** One holder keeps the header for over 2 s while the leader answers everybody's first reads. All are then turned away into the queue, time out together, and come back together. Every 6 s or so the queue went from nearly empty to 19,000, and about 20 a second signed on. Turning away only the head of a line should end that.
3. **[The leader's core thread](cost-of-an-action.md)** takes 335 µs an action, which allows about 3,000 a second. Its profile is flat.
4. **An agent's one thread** took 1.3 ms an action with 400 processes, on a busy machine. That is enough for twenty machines of 400 actions a second, and not for a larger one. Its profile is flat too, but for waking the processes that ask it.
5. **The hosts.** The limit's own p99 was 11 to 46 ms, so these clusters can hardly show a p99 of six median trips.

Not run: 20,000 processes in the mix, 1,000 agents, five minutes, a failover at peak, and data larger than memory.

## With skipped turns, and caches that follow the log

The simulator now carries the large site's saves, and 20,000 sign-ons. Only many machines can say whether real M does.

| Question | The smallest cluster that answers it |
|---|---|
| Do 20,000 real processes now sign on, and what is the highest load that holds 100 ms? | Three 8-core servers, and twenty 8-core machines |
| How does that grow with a replica, and what does the leader's death cost at that load? | The same |
| Was Larkfield's last run slower because of the code or the hosts, and what does following the log gain on 300 caches? | Three 8-core servers and 300 one-core machines, with both builds in turn |

All these runs had the routines in a shared library. Each column is one run, so treat differences of under a half as noise.

### Larkfield

Both builds ran on one cluster, the newer first, with 20,000 patients and 132 actions a second for 60 s. Both passed their checks.

| | f22bb7cf, with leases | 84fb055c |
|---|---:|---:|
| A trip, ms | 4.3 | 3.6 |
| **All sign on:** the limit, s | 0.77 | 0.78 |
| Half of the machines had finished; 90%; the last | 10; 33; 34 | 8.0; 13; 15 |
| **Three cold views each** | 2.7; 3.2; 3.8 | 2.2; 2.4; 3.0 |
| **All sign off** | 1.0; 1.5; 1.7 | 0.4; 0.5; 0.5 |
| **A view:** p50 and p99, ms (their limits) | 15, 70 (4.8, 13) | 11, 32 (4.3, 12) |
| An open | 6.5, 28 (4.2, 13) | 5.9, 19 (3.7, 12) |
| A save | 37, 142 (6.9, 18) | 26, 111 (6.2, 17) |
| The three p99s, in trips | 18, 7.0, 35 | 9.3, 5.6, 31 |
| **The slowest 1% of views,** mean ms: computing; missed reads; commits; the rest | 8; 63; 14; 6 | 5; 20; 12; 9 |
| Of saves | 30; 59; 48; 59 | 32; 51; 32; 22 |
| Those saves' misses; commits and claims; awaited calls | 8.9; 2.9; 13 | 8.7; 2.7; 0 |
| The leader's cores busy, of 8; its packets a second | 3.0; 8,300 | 2.4; 8,500 |

The older build's sign-on took 34 s here and 87 s before, and its p99s were 2.8 to 3.5 times shorter. So most of that run's loss was the hosts, or the want of a shared library.
Its awaited calls were the code's: [one slow turn paused a process's runs](when-runs-pay.md#the-causes).

**A slow save is now a cold one.** Each machine sees about 26 actions in the run, so most saves are the first of their kind there, and read nine headers, parameters and dictionary entries one after another.
They also compute for 32 ms, where a file's slowest take at most 13. That alone is nine trips, so the goal of ten needs cheaper computing as well as fewer misses. A longer run would show how much of this is only the start.

### The large site

All had 100,000 patients.

| Code | Processes | Offered | What happened |
|---|---:|---:|---|
| 54a438bb, with leases | 20,000 | | 1,933 signed on in about 5 s, and then 2 a second. Stopped. |
| The same | 6,000 | 3,000 | The leader's core thread was full at under 2,000 a second, and 30 s of load took 86 s. The lead moved for no fault. Not checked. |
| 84fb055c | 20,000 | | 652 signed on in about 40 s. Stopped. |
| The same | 5,000 | 2,000 | The first column below |
| 4121b7a1 | 20,000 | | 246 signed on in about 45 s. Stopped. |
| The same, with all three servers up until the leader is killed | 5,000 | 2,000 | The second column |

| | 84fb055c, 25 s | 4121b7a1, the 19 s before the kill |
|---|---:|---:|
| Actions a second | 1,884 | About 1,880 |
| A trip, ms | 6.4 | 5.0 |
| **All sign on:** half of the machines; 90%; the last, s (the limit) | 3.9; 4.6; 5.2 (1.3) | 2.2; 3.7; 5.9 (1.3) |
| **A view:** p50 and p99, ms (their limits) | 26, 68 (8.2, 25) | 15, 110 (6.0, 24) |
| An open | 20, 60 (7.5, 25) | 8, 57 (5.4, 23) |
| A save | 55, 185 (10, 28) | 38, 321 (8.1, 26) |
| **The quickest 90% of saves,** mean ms: computing; missed reads; commits and claims | 10; 1; 40 | |
| The slowest 1% | 36; 23; 200 | |
| Lost tries a save: the quickest 90%; the slowest 1% | 0.7; 1.8 | |
| Cores that the host withheld, of 8: the leader; the worst client | 2.3; 2.0 | 0.3; 4.6 |

At that load a save's p99 had been 1,285 ms. Both runs passed their checks. We can't tell how much of the second's longer tail is its one starved client.

**The leader's death** lost nothing, and a new one led after 0.44 s. But the goals of 1 s and 2 s are missed. This build lacked [the quicker failover](quick-failover.md).

| Actions typed in this second after the kill | 0 | 1 | 2 | 4 | 6 | 8 |
|---|---:|---:|---:|---:|---:|---:|
| A view's p99, ms | 1,874 | 903 | 278 | 182 | 166 | 135 |
| A save's p50 | 2,086 | 1,493 | 1,150 | 107 | 90 | 67 |
| Its p99 | 4,085 | 3,067 | 2,655 | 2,067 | 1,875 | 885 |

The longest action took 7.0 s. The load is near the leader's limit, so the second's backlog drains slowly, and saves at busy headers drain last.

### What stood in the way then

1. **Nothing holds new work back.** 20,000 cold sign-ons push a trip to about a second. Runs then miss their second, and end at the clock with the header really locked. Every 3 s all the others time out and try again, which keeps the leader full. Each of three fixes to the claims removed one loop and left this one. The same excess slows the recovery from a failover. The door in the agent, f6379c16, is the rule to try.
2. **The leader's core thread** is nearly full at 2,000 actions a second on these hosts. Its profile is flat, with claims the largest part. Followers now take reads, but by estimate those were under a fifth of it.
3. **A save loses 0.7 tries on average,** since a busy header has always changed. That is two more messages to the leader for each.

No load that we tried holds a save's p99 within 100 ms. Not run: 20,000 processes in the mix, 1,000 agents, five minutes, added replicas, and data larger than memory.

## With the door

**The questions,** for three 8-core servers and twenty 8-core machines: do 20,000 sign on within 15 s, does twice the capacity leave the peak carried, and what does the leader's death then cost?
One machine can't say. It holds about 2,000 such processes beside its other work, and they then starve the servers.
Then, for 300 one-core machines: do 6,000 sign on within 5 s? A door's window is an agent's own, so many small agents are another case.
For the release, on the same two clusters: which load holds each p99 within 100 ms, what is carried for five minutes, and what do 1,000 agents, or data ten times memory, change?

### On the way

[The door's entry](a-door-in-the-agent.md) has the rules. These are all the runs of 20,000 sign-ons before the release's code. None was checked.

| Code | Patients | All had signed on after |
|---|---:|---|
| The door, and a first cure for lateness | 100,000 | Never: 1,125 in 34 s. The leader's disk stalled for 7 s. |
| Links judged by pings | 100,000 | 48 s |
| Waits that sleep, with all three servers | 100,000 | 37 s. After the leader's death, some saves at busy headers took 51 s. |
| A holder's run ends at its unlock | 100,000 | Never: it stood at 569 for 33 s, and had 572 after 45 s |
| A holder gets one late try | 20,000 | 17 s, on other hosts |
| The same, with the header held for the first 5 s | 20,000 | 17 s |

With the fourth of those and 5,000 processes, the leader's death at 1,818 actions a second delayed no action by over 1.4 s, though a jam of 5 s came 5 s later. That run passed its check. Offered 5,000 a second, they made about 3,200, while the host withheld 41% of the leader's cores. And 6,000 on 300 machines signed on in 14 s.

### The release: fd408b7e

Both runs began with three servers, and the leader was killed after 15 s. So five minutes follow with one server down. The table is of all 325 s. Every answer and the database passed their checks.

| | Larkfield | A large site |
|---|---:|---:|
| Machines, M processes and patients | 300; 6,000; 20,000 | 20; 20,000; 100,000 |
| Actions a second | 130 | 1,488 |
| A trip, ms | 3.5 | 4.9 |
| **All sign on:** the limit, s | 0.9 | 6.2 |
| Half of the machines had finished; 90%; the last | 11; 14; **17** | 20; 30; **41** |
| One sign-on, mean s: computing; missed reads; commits and claims | 0.02; 2.1; 6.3 | 0.03; 2.7; 12.8 |
| **Three cold views each** | 3.0; 3.2; 4.2 | 4.7; 11; 13 |
| **All sign off** | 0.6; 0.7; 0.9 | 2.3; 3.9; 4.5 |
| **A view:** p50 and p99, ms (their limits) | 11, 31 (4.6, 13) | 25, 195 (6.2, 28) |
| An open | 5.6, 22 (3.9, 12) | 16, 143 (5.5, 27) |
| A save | 27, 99 (6.9, 19) | 53, 562 (8.6, 31) |
| The three p99s of the last 300 s alone, ms | 30, 21, 95 | 174, 140, 400 |
| Those in trips | 8.6, 6.0, 27 | 35, 29, 82 |
| **The quickest 90% of saves,** mean ms: computing; missed reads; commits and claims | 10; 2; 14 | 12; 6; 38 |
| The slowest 1% | 39; 52; 70 | 47; 197; 972 |
| The leader's cores busy, of 8; its core thread, which spins | 2.6; 0.88 | 5.4; 0.93 |
| Cores that the host withheld: the leader; the worst client | 0.2; 0.06 | 0.3; 4.4 |
| **The leader's death:** the longest action, s | 0.7 | **8.2** |
| The p99 was back after, s | 2 | 10 |

At the large site one machine had 40% of the slowest views and 21% of the slowest saves. Visits and bookings, which share the busiest headers, were 58% of those saves.

These runs had 20,000 processes, and one server down throughout. **They were not checked.** The first five rows are steps of 15 s in one run, with a trip of 8.3 ms, and the others took 20 s.

| Offered | Begun a second | p99 of a view, an open and a save, ms | All signed on, s |
|---|---:|---:|---:|
| 300 | 282 | 104, 56, 219 | 35 |
| 1,000 | 998 | 251, 76, 462 | |
| 2,000 | 1,946 | 293, 105, 1,588 | |
| 3,000 | 2,574 | 330, 285, 9,928 | |
| 8,000 | 3,142 | 5,864, 2,258, 25,767 | |
| 1,500, on 1,000 agents, 50 to a machine | 1,487 | 108, 75, 293 | 33 |
| 1,500, with `memory` at 32 MiB and no page cache | 1,482 | 194, 147, 458 | 45 |

That data is 350 MB as an extract, but only 140 MB in the store, and the hosts may cache the disks. Offered 8,000, the rate of answers sank from about 2,700 to 1,300 a second within the step, as ever more users waited for a save. The last save ended 23 s after the load. The lead did not move.

**No load holds all three p99s within 100 ms at the large site,** not even 282 a second. Added replicas were not run.

### What stands in the way

1. **The lines at busy headers.** From about 2,000 actions a second they grow while views stay quick: at 2,574 a save's p99 was 30 times a view's. A sign-on spends 70 to 80% of its time in commits and claims. That line moved 2,000 a second on the best hosts, and 500 to 1,000 on the others.
2. **Starved client machines.** A turn on one holds up the line, and hosts withheld up to half of some machines' cores. The door sees only the servers' queue.
3. **The first seconds of a rush.** Fewer than 300 had signed on after 3 s in every run. We did not find out why.
4. **A large site's failover** still leaves seconds of slow saves and views. It was 1.4 s with 5,000 processes. We have no logs that say why 20,000 differ.
5. **A save's own computing** at Larkfield is 39 ms in the slowest 1%, which alone is 11 trips.
