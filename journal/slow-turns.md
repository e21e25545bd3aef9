# A slow turn is skipped, and a crowd waits in the claims

**Problem.** On twenty machines, at 1,000 actions a second, a save's p99 was 587 ms with idle clients. Commits went in the order of their turns, so one stalled process held up all who shared a header with it. And 20,000 sign-ons collapsed into the header lock's queue.

**The first is much better. The second needed [a door](a-door-in-the-agent.md) too.**

## The model, and its roofline

`tests/sim/scenarios/large_site_test.cpp` offers the mix's saves that add to files, from 400 processes on 20 agents, beside the task queue. A round trip is 2 ms, and one save in fifty stands still for 50 to 200 ms. Its figures are of the saves that didn't stall themselves. Servers' and agents' processors are free, and it has no reads from disk.

At 8,000 actions a second, 800 saves a second share one line, through the visit, encounter, task and audit files. A save takes two tries, a claim and two commits: about 20 ms. Eight of them stall each second, for 125 ms each, so a line that waits is never free of a stall.
A line that skips loses the wait and a second try for all behind, about 30 ms. If one turn in *n* fails, it can carry *n* in that time: 3,300 a second for 100, but only 670 for 20. **So skipping pays only while few turns are skipped.**

## The rules

1. **Each header has a chain of turns.** A turn rests only on the last of each chain, so nothing searches the line. Turns go to whoever is ready.
2. **A turn may keep a finished one waiting only for as long as it expected to take,** and some slack. The slack grows when a skipped commit arrives soon afterwards.
3. **A turn that ends untrue dooms those that rest on it, at once.** New turns start on the true values, and the doomed are refused and go on overlapping. So is a first try that writes a chained header, which had drained the line before it failed.
4. **Brief locks order nothing.** They are only tested. An append waits for a queue's reader only if it would spoil that try.
5. **Time without a processor doesn't count** against a run, as waits for reads don't.

| Saves' p99 at 8,000 actions a second, ms. One run each. | No task queue | With it |
|---|---:|---:|
| Before | 182 | 225, and 308 with no stalls |
| Rules 1 to 3 | 47 | 713 |
| And rule 4 | | 48 |

That model computed at each action's end, where a lull often cut it out of the turn. It now computes between its calls, and three seeds give **62, 63 and 69 ms**, with a median of 18 or 19. Without rule 2 alone, the first seed gives 154. Rule 5 was not measured by itself.

| The simulator's crowds, actions a second | Before | After |
|---|---:|---:|
| 128 add to one file | 5,957 | 8,289 |
| 400 sign on | 5,095 | 8,016 |
| 128 add, and one is paused for 70 ms every 5 ms | 621 | 658 to 2,782, as other changes moved the timing |
| 96 add, beside 32 that await their calls | 750 | 675 to 1,092 |
| 128 add, and 4 end their runs with the header locked | 1,585 | **726 to 1,240** |

On twenty machines, with [other changes](where-the-time-goes.md) too, 1,884 actions a second had a save's p99 of 185 ms, where it had been 1,285.
Adds from 32 users, tasks and 3,000 sign-ons were not timed on a quiet machine.

## What failed

- **Skipping too eagerly.** With at most 30 ms of slack, and chains that doom could narrow to 8, the visits' line fell to about 30 a second on real machines, behind a saturated leader. With the model's processes all jittering, more patience and wider chains were nearly always better, though the runs scatter widely. With jitter for a third of their time, no setting held 4,000 a second.
- **One slack for all.** The task manager's batches are often late, and made everybody patient: 71, 102 and 151 ms. Only turns with forecasts now teach it.
- **Holding the line for every turn that came back.** That rule is for one that lost its new record's lock. After a doom it made ten turns in a row go alone.
- **Passing as a lock's holder.** An early grant's unlock skips the claims, so its session passed the line once more, and took the next record. The pass now needs a current probe.

Not built: numbers that commit out of order, since a reader could see the header before the record; and handing a late turn's numbers to a newcomer, which would doom nobody. **That is the next thing to try** where stalls are common.

## The crowd

Whoever really holds a header's lock holds it for trips, so a crowd in its queue moves at 5 to 40 a second. Now only a *head* joins that queue. The others begin a run at the `LOCK`, so their claim's wait is part of its timeout, and at its end they only test the lock. Crediting that wait to a later `LOCK` of a run would be wrong: its holder may be waiting for the run's earlier write.

The slowest `LOCK` of one second, among 100 behind a holder, now takes 1.3 to 1.4 s. It could begin 10 s late. In the simulator, 2,000 behind a holder of 4 s end after 4.1 s, where they took 5.3.

20,000 on twenty machines failed three times. Each time the simulator had passed with hundreds or 2,000.

| Sign-ons a second | Why the lock went from one real holder to the next | Cure |
|---:|---|---|
| 2 | Each timeout ended in a real call of 1 ms, 6,700 a second. And heads came faster than slow holders left. | A test of the lock, and heads ever more rarely |
| 20 | The timeout was read from a node, which began the run before the `LOCK`. | The run is cut after the arguments |
| 5 | The cold start made trips of a second. Runs missed their second, and were then cut at the clock, under the lock. | None yet. It wants [admission](overload.md). |

The last run's logs also suggest three habits that outlast the rush. A `LOCK` that timed out seems to count as a losing batch job, whose runs are cut after 5 ms. One commit of over 500 ms makes every later reading of the clock end its run. Two such cuts make the lock one to await 64 times. We tried a cure for each, had no story that they changed, and dropped them.

**A wrong answer.** The first version subtracted the run's age from what was left of the timeout. That counted some time twice, and the rig saw a timeout end 12 ms early. After a job interrupt it was 1.9 s. A timeout now ends when the first try's would have.
