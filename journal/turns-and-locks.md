# A turn that outlasts a wait for a lock

**Problem.** With `gtm-env --restart-all`, 16 users of [real VistA](real-vista.md) booked and cancelled 64 appointments at one clinic. A cancellation takes 0.4 s alone, but the slowest took 81 s, although a fourth try should succeed.
It makes 2,000 to 3,400 reads and about 20 lock calls, and adds to the headers of several files, so any two conflict.

## The cause

A temporary trace in the M library recorded each try's claim, lock calls and verdict. One run had 584 tries. Each loss is put under the first column that fits it, and a lock counts as waited for if it was found busy or took over 40 ms.

| Try | Lost | It waited for a lock | Its claim ran out | The node was not claimed | Other |
|---|---:|---:|---:|---:|---:|
| First, with no claim | 61 | | | | |
| Second | 46 | 41 | 0 | 0 | 5 |
| Third | 38 | 36 | 0 | 0 | 2 |
| Fourth and later | 375 | 375 | 0 | 0 | 0 |

The lock was mostly `^%ZTSK(n)`, where `n` is the next task's number. All rivals read the same counter, so all want the same name, each for about 30 ms. It changes with each commit, so the fourth try can't take it beforehand.

A wait ended the claim. The next in line then got its turn, read the same counter, and joined the same wait. So the whole line emptied into the lock's queue, ran together without turns, and all but one lost.
Those came back while the last were still queued, so it never stopped. Commits went on, but the winner was a matter of luck.

We had also suspected claims that run out, new records outside the claim, and spans joined too coarsely. A claim had 235 to 256 spans, so they are joined, but none of these explained a loss of a fourth try.

## Options

| | |
|---|---|
| Keep the claim whole through the wait | The lock's holder may need to write, and then both wait until the claim runs out. Not built. |
| Try the lock again and again without waiting | The same, and it never gets past a queue. Not built. |
| Take the parent of a name that changes, such as `^%ZTSK` | It would shut out, or wait for, every other holder of a task or a chart. Not built. |
| End the claim only if the lock's holder is in its way | Exact, but the leader would need chains of holders from the lock table. Not built. It would remove the limit of 300 ms below. |
| **Pause the claim: writes pass, and later claims wait** | Chosen. The rivals drain away, since nobody joins them. |

Each row is one run, 2 ms from the servers, on 32 cores with a load of 45 to 120. So trust the tries, and not the times.

| | Tries for 64 | Most for one | Cancelling: median, slowest, s | Booking: median, slowest, s |
|---|---:|---:|---|---|
| Before | 584 | 34 | 5.8, 24 | 1.5, 9.3 |
| Before, not traced | | | 2.5, 13 | 2.1, 7.2 |
| A pause as long as the turn | 132 | 3 | 1.6, 4.3 | 2.5, 7.1 |
| A pause of up to 500 ms | 135 | 3 | 1.6, 7.0 | 4.3, 9.8 |
| The same, at the highest load | 146 | 5 | 4.0, 20 | 9.2, 19 |
| Up to 300 ms, at the highest load | 147 | 4 | 4.7, 18 | 7.0, 20 |
| The same, while 13 leaders were killed | 156 | 5 | 9.0, 28 | 8.3, 29 |
| **With places kept too, at a load of 45** | 132 | 4 | 1.0, 3.1 | 1.8, 5.0 |

In the first two runs with a pause no try was a fourth, so the gain is the pause's alone. **Bookings were slower in most runs.** They are no transactions, and now that turns hold, each write to a claimed node can wait for a whole turn.

## What a pause needs

- **A limit.** The lock's holder may be in the line itself, and then nobody moves. Of 1,258 lock calls in turns, the longest took 62 ms. The limit is 300 ms, which with a frozen claimant's 1.5 s stays under 2 s.
  After one has run out, the claims then in line don't pause, or each would cost as much. We first made them all ask again too, as after a frozen holder, but that shuffled the line.
- **Nobody should join the line with locks that those ahead need.** M's fourth try took its names and then queued, so now it takes them in its turn. A native block claims again after its first locks, so a holder that claims again keeps its place, for 3 s at most.
- **An early grant must end the pause.** At first only the applied reply did, and in the simulator a write slipped in between the two.

## What is left

- A write that passes in a pause can still cost that try its commit, so a fifth try is possible. The table has one in a run without kills.
- A program that locks before `TSTART`, and loses, waits in the line with that lock. A turn ahead of it that wants the name now wastes 300 ms, and a shorter timeout on that `LOCK` fails.
- Nearly every first try is wasted here, since it runs beside a turn. It also holds the locks for which turns pause.
