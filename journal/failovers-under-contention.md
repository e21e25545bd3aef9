# Failovers under contention

**Problem.** Sixteen users of [real VistA](real-vista.md) booked and cancelled at one clinic while a leader was killed every 7 s. A cancellation's median rose from 2.6 s to 15.7, and two repeats had not ended after 270 s.
We suspected a stuck claim. There was none. `LARCH_RUN_LOG`, with times and a temporary trace of turns and lock calls, showed two separate causes.

All figures are from 20 cores with a load of 60 to 190, so trust counts more than times. Every run's data was right.

## With no fault

Every booking and cancellation adds to the same files, so they take turns, and a user with no pause waits for 15. A turn took about 70 ms: the action's computing, 2 to 5 misses, and the hand-over.
So the median is 1.1 s. On a file, 60 of 64 such cancellations raise `TRESTNOT`.

One waste was ours. `$DATA(^SC(62))` conflicted with any kill in that clinic. Now a span that was found occupied is left out of the commit if it holds another such span, and lost turns fell from 86 of 286 to 55 of 263.
Most of the rest lose on a guess or a forecast.

## A failover made every cache cold

Each stale range cost a trip, and those trips were made inside turns, one agent after another. Four agents needed longer than a leader lasted. Cold runs were then cut at 250 ms, each piece queued again, and turns ran out.

| Option | |
|---|---|
| Guess from stale ranges | A try may make 192 guesses, and an action has thousands of reads. Not built. |
| Check every range on attaching | A thousand agents could send a new leader 60 million. Not built. |
| **A miss also checks the ranges that had arrived just after that one** | It starts with 16, and each that is used earns two more, so waste is bounded by use. |

| Change | Count | Without | With |
|---|---|---|---|
| Those checks | One user's misses in VistA's thirty, after each of three failovers | 257, 215, 166 | 55, 47, 41 |
| A turn lasts while its holder reads, up to 1.5 s | Turns that ran out, in two runs at 2 ms and one at 10 | 11, 7, 21 | 1, 2, 2 |
| Waits for reads are excused until a third refusal, and not only until the first | Runs that were cut, in the same three | 42, 19, 66 | 14, 26, 37 |
| A claim passes the line if another names a lock of its session's | Lost turns, in the same three | 60, 35, 54 | 53, 49, 72 |

The last gained nothing, and "Let no claim pass the line for a lock that is merely named" took it out.
At 2 ms, 64 bookings and cancellations had taken 71 s under failovers, and 14 s without. With all these, 96 took 21 and 23 s, and 20 s without.
At 20 ms, with a failover every 7 s, a cancellation's median is still 11 s: a cold action outlasts a run's 250 ms.

## Awaited transactions crowded each other out

One run in five at 10 ms still had a cancellation of 183 s. This was the livelock.

1. A cold transaction takes over 500 ms, so it is made again with awaited calls, and holds real locks until its commit.
2. The others find `^%ZTSK(-1)` taken. Their `LOCK` has a timeout of 0, so they can't wait for it in advance, and are awaited too.
3. One [pause](turns-and-locks.md) runs out, and the whole line of claims empties into the locks' queues. All 16 run at once, and each try takes 8 to 13 s.
4. The leader changes first. They have too many reads to be tested by value, so all lose, and nobody has won.

Holding that lock for the first 12 s brings it about every time. Each figure is one run at 10 ms, in which users begin no booking after 60 s.

| | Cancellations in 100 s |
|---|---|
| Before | 11 |
| **After a wait of 300 ms for a lock, a try checks its reads, and ends if it has lost** | 5, 34 |
| That, and a loser becomes a run again | 0 |
| That check, and a loser rests for up to 16 s at random | 1 |
| That check, rests of up to 8 s, and giving way at the next three long waits ("Let awaited transactions that crowd each other rest and give way") | 10, 14 |
| That check, and those that waited long and lost to nobody queue for one lock ("Send crowded transactions in single file, in place of resting") | 27, and 33 in 73 s |

The check clears the crowd within a second of any commit, but does nothing until one succeeds, which is luck.

### Why the lock was taken out

That lock, `^%LarchSingleFile`, outlived a leader as no claim does. We measured it again, in three runs of each build, side by side. Every run's data was right.

| | Cancellations | Seconds until all had ended | Median, s | Longest, s |
|---|---|---|---|---|
| With the lock ("Let the single file make no deadlock") | 38, 41, 34 | 88, 76, 79 | 22, 20, 30 | 56, 58, 77 |
| **The check alone** | 24, 24, 42 | 90, 91, 80 | 38, 56, 10 | 83, 87, 41 |

So it probably helps this forced crowd, by a quarter on average, and it is steadier: the check alone once made only 5. But the best run had no lock, and the lock was a gate over the whole cluster.

- A holder that waited for a user's lock held up losers that shared no written node with it, for up to 30 s. In one trial with no failover, such a loser waited 29 s, against 6 ms without the lock.
- A dead or frozen holder would keep it for its session's 10 s, where a claimant may delay others for only 2 s.
- It [made cycles](bugs/single-file-deadlocks.md) that no program had.

"Take out the single file" removed it. A better queue would be for the nodes in dispute, as a claim is, and yet outlive a leader.

**What is left.** The crowd progresses slowly, and by luck: the median is 10 to 56 s, against 85 before. Step 2 still spreads to each newcomer, who then disturbs the one in front.
A run that could assume that a `LOCK` with no timeout *fails* would end that, but its commit would need a new test in the state machine. [A later fix](bugs/k17-transactions-crowd-out.md) ended it.

The clinic's one stall of 26 s left no log, and we did not reproduce it.
