# Where a run's trips went

Runs had cut the [hospital's](../docs/figures.md#the-hospital) thirty actions to two waits each, yet they took 196 trips, and a save's p99 at 20 ms was 54.
We put each action beside its lines of `LARCH_RUN_LOG`, and had the leader print each recall.

| An add to a shared file | Trips, roughly |
|---|---:|
| A stale try, thrown away | 1 of computing |
| Its claim | 0.7 |
| A recall, since each guess fetched a new lease on the file's tail | 0.7 |
| A commit that has read the clock, and so skips escrow | 1.7 |
| The real try's computing, beyond a local file's | 1 |

## Tips

The first three rows go if the stale copy is right, and stays unleased.

| Option | |
|---|---|
| Read the header at its first doubtful guess | Saves the computing, but no trip. Not built. |
| The leader sends new values of the counters that a run adds to | Built first, and not kept. Refused tries in VistA's thirty fell only from 28 to 23: FileMan also steps back from a file's end, and the recalls remained. |
| **A recall turns a lease into a watch** | Refused tries fell to 10 in VistA, and from 21 to 3 in the hospital. The agent asks before it answers the recall, so it hears of the very write that caused it. |

- Tips first left when their write was logged. A run that lost a race for a new record then spoilt the winner's copy of it. Now they wait for the verdict, so an add within a trip of another still waits twice.
- One mistake used to cost three claims, and a lock 64. With tips a lone mistake is chance, so only a second counts.
- The simulator's busy file had needed 500 actions to reach 2,143 adds a second. We blamed the sessions' learning, but each agent kept leasing the file's tail until the file was in debt.
  After 128 actions it now makes 2,690, against 1,626.
- The leader pays a packet for each watcher, so tips have a budget, and end under strain. A site of hundreds of busy machines mostly waits twice, as before.

## Far away

The 54 trips were cold dictionaries. A wide fill needed three misses at most 20 ms apart, and each miss took 20 ms. So they came a record at a time, 35 in one registration, some inside turns that others waited for.
The gap now allows for the trip, and a far agent also bets on wide fills in any file of small records. Together these took an action's misses from 3.0 to 0.14. We did not measure them apart.
A trail of pointers goes first, as it wastes less.

## Smaller things

| Change | Gain |
|---|---|
| A run's lock brings its record, as a lock call does | The clinic's open: 6.2 to 3.6 ms. 0.7.0 took 3.3 and 3.6. We first made a lock and a read in one run travel together, which gained nothing here, since this program prints between them. |
| A claim passes a few that are far back in other lines | A far save's p99 at 50 actions a second: 27 to 21 trips, on a machine with a load of 180, and with the next two. That may be noise. |
| A node that had a value is no new record | Before, 64 of 150 sign-offs lost a try for it. |
| A taken lock is awaited with no claim | One trip, by count |
| An increment of a cached counter stays in its run | One commit fewer in the clinic's save. Its p99 did not move. |
| A run that is one unlock goes as a plain unlock | Not measured |

Testing by value whatever met an unapplied commit with guesses cut a busy node from 356 commits a second to 266. Commits that rest only on their turn's values are now left out of that.

## Results

An idle 32-core machine, 2 ms from the servers. The thirty are medians of three, and the rest single runs. "Before" also lacks [other work on runs](when-runs-pay.md).

| | Before | After | Goal |
|---|---:|---:|---:|
| The thirty: ms, where 0.7.0 takes 6,168 | 637 | 357 | 617 |
| Their trips, and the median | 196, 5.9 | 107, 2.9 | 130, 3 |
| A save's p99 at 20 ms, 10 actions a second: the slowest of 79 | 54 | 6.1 | 5 |
| The clinic: a save's p99 | 7.1 | 6.2 | 5 |
| Contended `vital`, `visit` and `phone`: p99 | 7, 34, 7 | 9, 23, 9 | 10 |
| A commit of 50 writes | 1.34 | 1.22 | 1.3 |

## What is left

- **Contended saves** still take a stale try, a claim and a commit. Two of them got slower, in a run whose host was disturbed. We don't know whether tips are to blame.
- **The full mix at 20 ms** has a p99 of about 21 trips on a busy machine. Its slowest saves queue a task, and wait among the turns of 16 polling workers.
- **Cold VistA** waits about 460 times, down from 560, at 10 ms. Most are first touches of some global or dictionary file, each depending on the last. Only fetching what other agents hold would avoid them.
- **Sixteen VistA users at one clinic** all conflict, so each booking or cancellation waits for 15 turns. With a load of 160 a turn took 0.2 s, and the median 2.3 s.
- **Awaited writers** hold a header for several trips each. In the simulator eight of them leave 24 runs 148 adds a second.
- **The clock** costs 0.7 of a trip. Escrow would need a new leader to repeat the test when it replays a deposit. It could search its log, but after a restart or a rebuild it may not have those entries at hand, and either verdict could then be wrong.
  Keeping that history in the state would add a row to every write.
