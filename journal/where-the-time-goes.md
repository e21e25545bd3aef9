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
