# Release 0.8.0 on many machines

Runs, claims, tips and [stewards](stewards.md) were all built and measured on one 32-core machine, whose loopback never runs out of packets, and whose cores are full at 1.2 million requests/s.
These questions need more machines.

| Question | The smallest cluster that answers it |
|---|---|
| A. Do stewards start and stop on separate hosts, and can M be rewound on these kernels? | Three 4-core servers, two small standbys and five clients |
| B. At Larkfield's peak, with default options and one server down, is the p99 within 5 trips for a view or an open, and 10 for a save? What do a power cut, a dead agent, a rolling restart and a lost site cost? | Three 8-core servers, a standby, and 300 one-core machines with 20 M processes each |
| C. At [the target](job-and-target.md), do replicas lift the limit of packets? Does a busy dictionary slow everybody? Is the p99 back within 3 s of a leader's loss with 1,000 agents? Can one agent carry 1,000 M processes? Does `packet_budget` still pay? | Up to eleven 8-core servers, and forty 8-core machines that share the agents |

## Method

Seven clusters took 461 core-hours. The machines are AMD EPYC virtual machines on shared hosts, with Linux 7.3. Packets pass through tunnels that use their cores.
Servers have 8 cores and `memory = "8GiB"`. The clinic has 260,000 patients (1.4 GB), and the hospital 20,000, so no read needs a disk. [The commands](benchmark-methods.md#from-many-machines) are elsewhere.

Each row is one run, and its letter names its cluster. **Compare within a letter:** a trip took from 2.6 to 99 ms. *Steal* is in cores that a host kept from its server.
In clusters b, d and e, the voter that we stopped was the one with most steal at the start. The clinic's waits include its own computing, and the hospital's trips leave it out.
"Budget" means `packet_budget = 20000`. No link was reported as unresponsive.

## What went wrong, and what we changed

### A crowd of claims deposed every leader

The hospital's 6,000 users sign on together, and each adds to one file. Twice that took under 40 s. The third time (b7), 1,200 arrived each second, and the leader's strain reached 1.
It was deposed, and so was each successor: 130 elections in under four minutes, until the clients were stopped.

We took the cause from the code, and made no profile. One look at a claim visited every claim that it overlapped, so a line of n cost n². A turn that ran out made all ask again, which made the next holder late. A new leader got them all at once.

| Option | Verdict |
|---|---|
| Limit the looks in each turn of the loop | It keeps the lead, but the work is still n². Not built. |
| Search from the newest ticket, and stop early | Holders and held writes can have any ticket, so it needs a second index, and the roll calls stay. Not built. |
| Refuse claims beyond a bound | They lose their order, and ask again and again. |
| **Let 64 stand in line for a node, and the rest in a lobby that no look sees** | Chosen. A lobby's roll is called at most every 400 ms, and at most 256 lock calls stand in line. |

Serving 6,000 claims in order now takes 0.14 s in a unit test. Three more storms caused no election, and the first version had [two bugs](bugs/lobby-starves-and-leaks.md).
**A storm is still slow:** the last user signed on after 19, 54 and 91 s (d3, d4, g1). In d4 a check of the database ran beside it.
In g1 many runs fell back to awaited lock calls, of which up to 2,450 waited. We don't know why. The bound on lock calls was reached there, and g1 had later changes to runs and to the lobby.

### Agents guessed from a dictionary that they knew to be stale

With 25 edits a second of the hottest definitions, a view's p99 was 1.5 s and a save's 14 s (b2, b9). A strained leader sends no [tips](fewer-trips.md#tips), and says nothing, so agents went on guessing.
A third of all tries were refused. Each view then claimed what it had read, the editors waited for those turns, and the saves for the editors.

Now an agent stops guessing in a global for a minute, if a watched guess was wrong and the loser writes nothing there. Headers are still guessed, as their writers need a turn anyway.
To send more tips would cost a packet for each edit and agent. To announce that tips are off would end the guesses at headers too.

| | Before | After |
|---|---|---|
| 300 machines (b9, d2): claims a second; a save's p99, ms | 681; 14,764 | 24; 117 |
| 1,000 agents (c9, e6) | 2,555; 3,892 | 23; 529 |

The hosts differed, and d2 also had the next change. The second row is free of that, being under a budget, but e6 had two more replicas.

### Each ping had a packet of its own

In b3 the leader sent 13,300 packets a second for 1,000 calls, and under a budget 3,300. Each M process pings once a second. But a budget also lets leases lapse and ends tips, and the hospital's saves were slower with it.
So by default an agent now lets four pings leave apart, and then one packet of them every 250 ms. A dead client's locks can last that much longer.
The leader then sent 9,600 (d3), and in the clinic 12,700 against 15,800. We had expected three quarters of the packets to go, and didn't count what the rest are. Its gain in waits is not measured alone.

### Stewards came too late

A leader behind a full tunnel stayed at a strain of about 0.7, short of the 0.8 that called stewards. They now start at 0.6, and end under 0.3. On one cluster, in turn:

| A view's and a save's p99, ms | From 0.8 | From 0.6 |
|---|---|---|
| 2 million requests/s (e1, whose caches began empty; e3) | 8,456; 2,282 | 23; 159 |
| 800,000 with 50 hot edits a second (e2, e4) | 8,322; 478 | 38; 120 |

On quicker hosts the old rule gave views 185 and 621 ms (c3, c2). With a real network card, 0.6 may add trips to writes sooner than it need. We couldn't measure that.

### Taken back: a new leader's haste

At 2 million a new leader took six seconds to find that it needed stewards (e11). "Let a steward that comes to lead send the agents on at once" moved 900 agents in about two seconds.
But its one trial was on starved hosts (f1), so it showed no gain, and it can send everybody to the few stewards that answer first. It is reverted.

### The packet budget stays

We meant to delete it. At 2 million it no longer pays (e3 against c6). At the target it did: e7 against e8, where the default was still working off the backlog of its sudden start, at 7.4 million requests/s.
The repeat with a longer warm-up, which would have settled it, met starved hosts (f2, f3). At Larkfield's peak it halved the packets, and made the p99s no better.

## A. The rehearsal

It had four 4-core clients. Runs worked, and stewards started and stopped. We didn't check its databases.

| Run | Load | Trip, ms | p99 of view, open, save, ms |
|---|---|---|---|
| a1 | The hospital, 150 users | 3.4 | 41, 10, 95 |
| a2 | The deferred clinic, 892,000 requests/s, all through two stewards | 4.6 | 42, 78, 294 |
| a3 | The M clinic, 24,500 | 2.8 | 33, 23, 37 |

## B. Larkfield

6,000 M processes on 300 machines, with one voter down and three replicas 20 ms away. The clinic made 97,000 requests/s for 15 s, and the hospital 131 actions a second for 40 to 80 s.
"Hot" adds bursts and 25 hot edits a second. Cluster b ran the code before these changes, and d after.

| Run | Load | Trip, ms | p99 of view, open, save, ms | In trips | Follower's steal |
|---|---|---|---|---|---|
| b1 | Clinic | 7.3 | 44, 45, 260 | 6.0, 6.1, 35 | 2.0 |
| b2 | Hot | 20 | 1,476, 1,309, 13,959 | | 4.1 |
| b3 | Hospital | 5.8 | 207, 42, 217 | 40, 8.0, 41 | 0.7 |
| b4 | Clinic, budget | 5.5 | 56, 41, 218 | 10, 7.4, 40 | 1.9 |
| b5 | Hot, budget | 6.2 | 839, 789, 5,771 | | 1.9 |
| b6 | Hospital, budget | 4.8 | 208, 52, 538 | 48, 12, 123 | 0.6 |
| b8 | Clinic | | Void: we started 245 parts too late | | |
| b9 | Hot | 14 | 1,611, 1,611, 14,764 | | 0.3 |
| d1 | Clinic | 2.6 | 15, 16, 37 | 5.8, 6.1, 14 | 0.5 |
| d2 | Hot | 4.1 | 78, 73, 117 | 19, 18, 29 | 0.1 |
| d3 | Hospital | 3.2 | 102, 54, 134 | 31, 16, 39 | 0.3 |

**All miss the goals of 5, 5 and 10 trips.** A bare trip's own p99 was 3.3 trips in d1. The hospital's median view takes 8.5: it reads the name index, the patient, the order index and five orders, each found from the last.
An agent that sees one action every two seconds has none of them. Only a server that followed those pointers itself could get under 5.

The databases passed their checks after b3, b6, d3, and d1 and d2 together. The check after b2 reported a lost order, but we had let b4 start under it, which the check forbids. That database was not checked again.

### Faults

The hospital ran at its peak, with all voters up at first. b7 collapsed before its first fault. g1 repeats d4 on 75 machines, with no standby.

| Fault | Longest action in d4 | Sessions and locks lost |
|---|---|---|
| An agent with 400 lock holders is killed | 0.62 s | Those 400. Their locks were free after 10.2 s, in g1 too. |
| The leader loses power | 1.53 s, and the median was back within 3 s | None |
| Each server restarts in turn | 0.65 s | None |

Outside the faults d4's longest took about 1 s. The longest in all of g1 was 1.85 s.
**d4's check failed, 14,065 times.** We had taken its extract while late parts were still signing off: the logs show actions after it. We didn't go through the failures. g1 waited for every part, and passed. [A later experiment](bugs/checks-beside-a-load.md) gave such failures, and b2's, in a sound database.

The main site then lost power under the M clinic, and `larch promote` began 2 s later.

| Run | The command took | Writes lost | Sessions that were in use and ended | Afterwards |
|---|---|---|---|---|
| b10, a 4-core standby | 11.5 s | 323 | 3,813 | Some actions still took 11 s when the run ended |
| d5, an 8-core one | 11.6 s | 122, of the last 15 ms | 3,850 | The p99 was back about 15 s later |

Both runs count as failed, since the M clinic takes a timed `LOCK` that is cancelled in an outage for a wrong answer. Neither database was checked.

## C. The target

20,000 sessions on 1,000 agents, 25 to a machine, with `--think 1 --edit-share 0.1`, or 0.06 for M at 5 million. Each run jumps to its rate, and is measured for 8 s after 10 or 12, or longer across a fault.
One voter is down. That leaves 8 servers in c, and 10 in e and f, or 9 in e12 and e13. Native sessions defer their writes. Cluster c ran the code before these changes.

| Run | Offered, millions | Settings | Trip, ms | p99 of view, open, save, ms | |
|---|---|---|---|---|---|
| c1 | 0.8; the leader is killed | | 5.9 | 923, 956, 2,215 | The p99 was back in 2 s. |
| c2 | 0.8, 50 hot edits | | 13 | 621, 604, 537 | No stewards; 69,000 packets/s |
| c3 | 2 | | 14 | 185, 176, 369 | No stewards |
| c4 | 0.8 | Budget | 2.8 | 19, 51, 126 | |
| c5 | 0.8, 50 hot edits | Budget | 4.1 | 47, 60, 159 | |
| c6 | 2 | Budget | 3.7 | 26, 37, 168 | |
| c7 | 5 | Budget | 6.0 | 1,309, 1,309, 1,023 | Stewards' strain 0.8 to 0.97 |
| c8 | 2, `--mix 77` (tangled saves) | Budget | 5.9 | 37, 51, 587 | |
| c9 | 2.1, M | Budget | 3.6 | 168, 117, 3,892 | |
| c10 | 2.1, M, on 20 agents | | 4.3 | 973, 1,057, 1,208 | Stewards came after 6 s. |
| e1 | 2 | Stewards from 0.8 | 19 | 8,456, 8,456, 2,282 | Carried 1.8 |
| e2 | 0.8, 50 hot edits | Stewards from 0.8 | 10 | 8,322, 8,322, 478 | Carried 0.67 |
| e3 | 2 | | 4.1 | 23, 33, 159 | |
| e4 | 0.8, 50 hot edits | | 3.3 | 38, 43, 120 | |
| e5 | 5 | Budget | 4.7 | 197, 185, 654 | 123,000 writes and lock calls a second |
| e6 | 2.1, M | Budget | 3.1 | 57, 76, 529 | |
| e7 | 5.0, M | Budget | 4.5 | 59, 73, 235 | 105,000; the longest save took 10.5 s |
| e8 | 5.0, M | | 5.4 | 8,187, 8,187, 872 | Catching up, at 7.4 |
| e9 | 2, `--mix 104` (every view writes) | | 2.9 | 124, 60, 344 | |
| e10 | 2, with no replicas | | 10 | 11,006, 11,006, 3,221 | Carried 1.5 |
| e11 | 2; the leader is killed | | 7.1 | 6,040, 6,040, 2,752 | The p99 was back in 10 s. |
| e12 | 5.0, M, on 20 agents | | 7.9 | 11,274, 11,543, 6,308 | Carried 4.3, from empty caches |
| e13 | 2.1, M, on 20 agents | | 5.8 | 42, 61, 2,483 | |
| f1 | 2; the leader is killed | | 51 | 12,617, 12,617, 6,577 | 386 parts didn't report |
| f2 | 5.0, M | | 40 | Over 12,000 | 396 didn't |
| f3 | 5.0, M | Budget | 99 | Almost nothing ended | 981 didn't |

e5 to e7 still had the threshold of 0.8, beside the budget's own. The mixes were new to us, but ran on the plain layout of charts. No part that reported had a wrong answer or a lost session.
Cluster e's database passed its check after e13. Those of c and f were not checked.

- **Replicas lift the limit of packets** (e10, e3). At the target the leader sent 8,300 a second, and each steward 15,000 to 19,000.
- **The next limit is each steward's core thread,** at a strain of 0.87 in e5. In a profile its largest costs were comparing keys and filing every announced write, which no added replica lessens.
- **A busy dictionary still doubles a view's p99** (c4, c5). Without stewards it is far worse (c2, e2).
- **Saves miss their goal fourfold or more,** since each call through a steward pays more trips. The saves of many seconds are probably those under the clinic's one header lock, which can't then pass on 20 times a second.
- **Starved hosts defeat it.** In f several servers lost 3 to 5 of their 8 cores. The leader kept dismissing stewards and calling them again, and in f3 a starved server led. Nothing rebalances stewards either: in c6 and e3 one had no agents.
