# A crowd keeps its runs

[Chains of turns](slow-turns.md) have since replaced rule 6, and [berths](berths.md) rule 4 and the way back.

**Problem.** Once the clock was a read, a crowd was quick until it collapsed, and then it stayed down. 256 users who add to one file fell to 14 saves a second, and waited 37 s. On 20 machines the backlog didn't drain in 170 s.

The run log showed why. FileMan locks the record that it hopes for, and then the header. One run was cut between the two, so it really held the next record's lock, and it joined the back of the line for its turn.
Each turn ahead of it chose that same record, was refused, and went to the back too. After four tries they all awaited their calls, and each of those then really held the next record's lock.

Users that merely await their calls didn't show this in the simulator: they fall behind the line, and harm nobody. It took a run that ends with the record locked. `tests/sim/scenarios/crowd_test.cpp` has both.

## The rules

1. **A lost turn gets its place back.** If a new record's lock was the cause, it holds the line, and the lock's holder passes. Its claim also covers the later records' locks, or those who awaited this one would take each just ahead of it.
2. **A loss that was another's doing doesn't count** towards a fallback, up to eight times.
3. **A run under a lock has 200 ms of grace,** and its waits for reads besides. It had 5 ms, which a busy machine often overran.
4. **A crowd outwaits a header's holder for 2 s,** and a queue that moves for 10. It had given up after 300 ms, all at once, and joined the lock's queue, where each holds the lock for several trips. In a crowd, a `LOCK`'s timeout may therefore begin that much later.
5. **One cut under a lock is forgiven.** It had marked that lock as one to await, for the next 64 calls. With timeouts of 3 s, that was for ever.

For speed:

6. **24 turns overlap,** where 8 did. That bound divided by a turn's length was the rate.
7. **A first claim names only what it both reads and writes,** and the node that it lost on. A sign-on's has 2 spans of each kind. The hospital's claims had averaged 58 and 15, and cost the leader 110 µs for each action.
8. **A run that probes for a free place with no header claims the rest of that list,** and its turn brings the last entry.
9. **A turn's forecast is worked out as it begins,** from those ahead. The next turn had waited until a reading thread was through with this one.

## Figures

The simulator's, with a round trip of 2 ms and 8 agents, over three seeds unless there is one figure. Rules 1 to 3 and 6 to 8 were measured together, but the rows mostly tell them apart.

| Actions a second | Before | After | By rule |
|---|---:|---:|---|
| 128 users add to one file | 2,422 to 2,468 | 5,679 to 5,778 | 6 |
| 400 sign on together | 2,297 to 2,314 | 5,005 to 5,067 | 6 |
| 128 add, and 4 whose runs end with the record locked | 44 to 55 | 474 to 678 | 1, 2 |
| 96 add, and 32 that await their calls | 153 to 168 | 311 to 604, and with the later locks 705 to 964 | 1, 6 |
| 128 add, and 4 that await their calls | 1,504 to 2,350 | 1,027 to 1,958, and with the later locks 1,891 to 4,193 | 1, 6 |
| 128 add, and one is paused for 70 ms every 5 ms | 295 to 365 | 573 to 735 | 3, 6 |
| The longest of 120 sign-ons to a log keyed by the time, ms | 83 to 165 | 55 to 58 | 8 |

With rule 4, 400 sign-ons behind a header that is held for 1 s all end by 1.06 s, and await no call. If it is held for 4 s, they join its queue.

Real M on a quiet machine, in three alternate runs of 2 s. The second column has rules 1 to 3 and 6 to 8, and other changes of the same hour.

| | Deadlines alone | With those | Goal |
|---|---:|---:|---:|
| Adds a second, 32 users | 928 to 1,085 | 1,424 to 1,462 | 3,000 |
| Tasks a second | 301 to 596 | 343 to 689 | 500 |
| Sign-ons by time, p99 ms | 397 to 562 | 185 to 356 | 300 |

Adds and sign-ons both came to about 0.7 to 1 ms a turn, though 24 could overlap. That is what led to rule 9, whose gain the simulator can't show, since its threads wake at once. Rules 4, 5 and 9 have not been timed with real M.

## The way back

With all nine rules, 20,000 sign-ons on 20 machines still ended in the header's queue, at 24 to 40 a second. One holder stood still for 5 s, so all gave up on their claims. Each then waited three times for 3 s before it claimed again, and the queue was never empty.

In the simulator, 2,000 sign on while the header is held for 4 s. The floor is 5.3 s: the crowd's patience, one timeout, and their turns.

| Each row adds to the last | The last one ends, s |
|---|---:|
| The nine rules | 13.5 |
| Whoever times out in a briefly held lock's queue goes straight back to the claims | 10.3 |
| A turn that ended early for want of its lock no longer discredits its forecast. That had kept all the later turns from overlapping. | 5.3 |

We guessed that the 10.3 came from each claim asking about the lock only at the line's front. Asking for all at once gained nothing, so that was dropped.

Two more changes follow from the large run's logs, but gained nothing in the simulator. The leader no longer takes others' requests for a lock as a sign that its holder may have changed, since 6,000 of those a second would keep it from ever letting that holder pass. And a claim that keeps its lock no longer turns away a crowd that doesn't. None of this section has been tried at full size.

## The floor

32 users can't make more than 32 adds in the time of one. That is a stale try and a real one, of about 2 ms each, a claim's round trip, and a commit's two: 11 ms, or 2,900 a second. A larger crowd is bounded by 24 turns in a round trip and a try, or 6,000.

## What is left

- Commits are in the order of their turns, so one starved process holds up the line until its turn runs out, after 100 ms or more.
- A routine's first call ends a run. Under a header's lock that is a real hold, and among 20,000 processes most actions are somebody's first. A shared library of routines avoids it.
- A log whose places are tried with `LOCK +name:0` was still slow on a loaded machine: the last of 120 sign-ons took 2.9 s. We haven't found out why.
- Task workers all want the head of one queue, which can't be forecast. A turn's run does dozens of tasks, and the others' tries are wasted.
- An `$INCREMENT` of a shared counter still waits, since the program needs the sum. `send` has three.
- A user that awaits its calls can chase a saturated file's next record for as long as the crowd lasts.
