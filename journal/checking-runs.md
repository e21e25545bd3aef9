# Checking runs

A rewind that leaves anything behind, or a guess that escapes, gives a wrong answer with no error. So runs are checked from outside, by tests that share
no code with them, and whose oracle is plain GT.M on a local file.

## In CI

| Test | What it does |
|---|---|
| `test_gtm_drills.py`: scenes | Eighteen programs cover the string pool, aliases, indirection, linking, traps, timers, interrupts, files, pipes, sockets, `JOB`, call-outs, transactions, locks, UTF-8, and 36 acts that only a false answer leads to. Each run is rewound four times, and each restored image is compared byte for byte, with both ways of finding changed pages. Output and data must be a file's. |
| The same: random programs | Three processes on two machines take turns, under the same drill. Most lines gather their output in a variable, since each `WRITE` would end the run. |
| `test_gtm_replay.py` | Five processes with runs, an awaited one and a native one contend, through crashed and frozen leaders and agents. They take turns by locks, transactions, flags with no lock, and `$INCREMENT`. Each turn's inputs are replayed on a file, which must give the same answers and data. |

**The replay's unit is the turn, not the run.** A run may be cut anywhere, or fall back to awaited calls, and the leader tells no exact place for a commit.
So each turn takes a ticket from its file. The tickets, each user's own order and real time must fit in one serial order, and the times read in the turns must not go back.
That needs no recorder in the product, and checks awaited and native clients by the same rule. Calls that race with no protocol at all are left to the simulator and the fault rig.

**Its first version couldn't see the clock go wrong.** It passed 20,000 turns with the clock's safeguards planted out. Every lock was known to be busy, so each run claimed
first, and read the clock in its turn. It now also stamps under a name that changes every 100 ms, and computes before it commits. That catches two of those bugs in seconds.
Only the simulator is shown to catch the third, `clock_ignores_guesses`.

## By hand

| Beside a local file | Rewinds | Result |
|---|---:|---|
| VistA's thirty actions, 180 in all | Four a run | Every answer and all 6,260 changed nodes alike |
| Twelve VistA users at once, 1,080 actions, with 12 leaders and 12 agents killed | 3,600 | As many nodes changed in each global. In both, 35 of 36 cancellations raised `TRESTNOT`. That was before runs hid that error. |
| The MUMPS validation suite, parts 1 to 4 | 24,604 | Only times differ |
| 598 of YDBTest's routines | 21,510 | 489 alike, and 78 as with awaited calls. 31 print times, job numbers or random numbers. |
| 8,000 random lines, while another process rewrites their nodes, and servers and agents are killed | 7,000 | Alike, but for `$TRESTART` in a transaction that waited for a lock |

## What they found

| Fault | Found by |
|---|---|
| `TROLLBACK` and `TRESTART` in a run left the transaction's locks held for good | Random programs, once they made no output |
| A loop of writes ignored `SIGTERM` for up to 13 s: the next run began before the handler had run | A program written for it |
| A transaction that only read could see two instants | Reading the code, and then a program |
| A `MERGE` that failed midway left a part, and `LOCK ^A:.2` hung in an outage | The older M tests, with runs switched on |

One difference is inherent. In `SET ^A=1,T=$ZUT`, others may see `^A` only 50 ms and a commit after `T`.

## The goals

Single runs on an idle 32-core machine, 2 ms from the servers, at "Let auto-relink see a routine as a lock's last holder left it". [The manual](../docs/figures.md#the-hospital) has the commands and the rest.
Trips are time beyond the program's own, divided by one durable write's, so they exceed a count of waits.

| | 0.7.0 | Runs | Goal | |
|---|---:|---:|---:|---|
| The thirty: trips, and the median | 2,134, 44 | 172, 5.3 | 130, 3 | Missed, by this measure |
| Their ms | 5,929 | 575 | 593 | Met, narrowly |
| `bench/m_clinic.py`: a save's p99, in trips | 32 | 7.1 | 5 | Missed |
| Contended saves: p99, in trips | 88, 183, 80 | 7, 34, 7 | 10 | Missed for `visit`, which has several headers |
| Adds a second | 68 | 924 | 350 | Met |
| Tasks a second | 14.5 | 273 | 150 | Met |
| Re-index and posting: times a file's time | 1,370, 340 | 12.5, 6.7 | 8 | The re-index missed. Beside its own replay on a file it is 7.8. |
| Cold report: records a second | 444 | 5,749 | 8,880 | Missed at 500 records. [Other reports](fetching-ahead.md) of 2,000 meet it. |
| A save's p99 at 20 ms, in trips | 470 | 54 | 5 | Missed. Its median is 3.6. The run was short and its caches were cold, which may be why. |
| Memory, MB | 1.72 | 2.57 | 2.58 | At the limit, and 1.9 times in the run at 20 ms. Mapped pages of the image count twice. |
| 128 users flat out, beside 32: saves a second | 65, 62 | 773, 862 | No collapse | Met. Before forecasts, 256 users made 9 on a busy machine. |

**Some loads are slower with runs.** The clinic's open went from 3.6 to 6.3 ms. Of the 19 shapes of `bench/m_shapes.py`, which were chosen against runs, six gain, six are within 5%, and these lose:

| Actions a second | Awaited | Runs |
|---|---:|---:|
| Writes of a node that batch jobs read | 800 | 324 |
| A stamp under a busy lock that is held over output | 210 | 102 |
| A copy of a busy node | 174 | 97 |
| Writes beside 50 MB of changing locals | 313 | 188 |
| A `MERGE` of 1,000 nodes | 151 | 93 |
| A busy lock that is held over output | 292 | 204 |
| A count in a transaction, then 20 ms of computing | 161 | 122 |
