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
The gap now allows for the trip, and a far agent also bets on wide fills in any file of small records. Together these took an action's misses from 3.0 to 0.14.
VistA's cold thirty at 20 ms miss 417 times: 524 without the bets, and 425 without the wider gap. The hospital's cold thirty miss 46 or 47 times in each way. So the gap gains little once there are bets.
A trail of pointers goes first, as it wastes less.

## Smaller things

| Change | Gain |
|---|---|
| A run's lock brings its record, as a lock call does | The clinic's open: 6.2 to 3.6 ms. 0.7.0 took 3.3 and 3.6. We first made a lock and a read in one run travel together, which gained nothing here, since this program prints between them. |
| A claim passes a few that are far back in other lines | A far save's p99 at 50 actions a second: 27 to 21 trips, on a machine with a load of 180, and with the next two. That may be noise, and it has not been measured alone. |
| A node that had a value is no new record | Before, 64 of 150 sign-offs lost a try for it. |
| A taken lock is awaited with no claim | One trip, by count |
| An increment of a cached counter stays in its run | One commit fewer in the clinic's save. Its p99 did not move. |
| A run that is one unlock goes as a plain unlock | A busy lock over output, at 20 ms: 43 to 48 rounds a second, and 22 to 25 with a stamp |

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

## Where the slowest actions' time goes

Means over the slowest 3%, from `LARCH_RUN_LOG`, in two runs on an idle 32-core machine where a trip took 3 ms. The second had [later changes](failovers-under-contention.md), and its processors were up to a fifth slower. A miss is any read of over 2 ms.

| | Ms | A file's ms | Computing in runs, ms | Misses | Commits and claims | Waits of tries with a turn, ms |
|---|---:|---:|---:|---:|---:|---:|
| The mix: a view | 21, 27 | 1, 1 | 2, 3 | 2.9, 2.9 | 1.0, 1.1 | 0, 0 |
| An open | 22, 21 | 0, 0 | 1, 1 | 0, 0 | 2.0, 2.0 | 0, 0 |
| A save | 74, 75 | 8, 11 | 29, 32 | 4.5, 4.5 | 2.5, 2.8 | 12, 9 |
| `visit` at half its capacity | 90, 95 | 4, 4 | 25, 27 | 2.3, 1.4 | 3.7, 3.5 | 56, 56 |

| Missed goal | Bottleneck | Ours? |
|---|---|---|
| A view's p99: 7 to 9 trips, for 5 | Three cold reads of the patient's and the orders' files take 13 to 17 ms, and a view also commits. | Each read depends on the last, so four trips are not. The rest is: such a miss takes about 5 ms. |
| An open's: 7, for 5 | All the slowest found the chart locked. They pay for a refused commit, another commit, and the awaited lock call. | Yes. The refusal could serve as the answer to a `LOCK` with no timeout. |
| A save's: 22, for 10 | Twelve of the slowest 20 register a patient. Half of the misses are in one file to which that adds several records. At 20 ms they took 1 to 3 ms, so they are probably slow guesses by the agent. | Yes. So are 7 trips of computing beyond a file's. |
| `visit`: 19 to 31, for 10 | Each is computed twice, at about twice a file's cost, and at least 3 in 10 are cut in two. The slowest also lose 0.3 to 0.6 of a turn, and queue again. | Yes |
| The thirty's median, 3.2 for 3. The clinic's save and a save at 20 ms, 6 for 5. | A commit that has read the clock takes 1.7 trips. We have not counted the slowest of these. | Yes: see the clock, below |
| A re-index: 7 to 11 times a file's time, for 8 | [13 ms of computing and 19 of committing](when-runs-pay.md#batch-jobs) don't overlap. | Yes |
| A cold report: 15 times quicker, for 20 | [Of 74 ms, 28 are a file's, and 32 are six misses](fetching-ahead.md) before the trail is learnt. | The 20 ms of learning are |
| Cold VistA: about 400 misses, and under 4 when warm | First touches, once for each agent's start | Each depends on the last. An agent could remember its ranges, but does not. |

None of these has been mended.

## What is left

- **Contended saves** still take a stale try, a claim and a commit. Two of them got slower, in a run whose host was disturbed. We don't know whether tips are to blame.
- **The full mix at 20 ms** has a p99 of about 21 trips on a busy machine. Its slowest saves queue a task, and wait among the turns of 16 polling workers.
- **Cold VistA** waits about 460 times, down from 560, at 10 ms. Most are first touches of some global or dictionary file, each depending on the last. Only fetching what other agents hold would avoid them.
- **Sixteen VistA users at one clinic** all conflict, so each booking or cancellation waits for 15 turns. With a load of 160 a turn took 0.2 s, and the median 2.3 s.
- **Awaited writers** hold a header for several trips each. In the simulator eight of them leave 24 runs 148 adds a second.
- **The clock** costs 0.7 of a trip. Escrow would need a new leader to repeat the test when it replays a deposit. It could search its log, but after a restart or a rebuild it may not have those entries at hand, and either verdict could then be wrong.
  Keeping that history in the state would add a row to every write.
