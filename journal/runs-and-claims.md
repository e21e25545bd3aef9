# Runs: guesses, locks, the clock and turns

A process that can be rewound need not wait for each call. But nearly every real action adds to a file whose header others keep changing, so its first try is wrong.
A throwaway without claims had made medians 2.4 to 7 times better, and p99s at most 2.2 times. A model of claims promised 356 adds a second to one file, and warned that fallbacks breed fallbacks.

## What each rule gains

These are the simulator's figures, from `tests/sim/scenarios/busy_file_test.cpp`, with each rule switched off by a temporary edit. 32 sessions on 32 agents add to one file as FileMan does.
A trip is 2 ms on average, and an add computes for 0.2 ms. The servers' processors are free there, so the highest rates are upper bounds. Each cell is one seed, and 300 adds after 500.

| | Adds/s flat out | p50 and p99 ms at 180 a second | With 8 of the 32 awaiting their calls: runs' and their adds/s |
|---|---:|---|---|
| **All the rules** | 2,143 | 7.6, 10.8 | 117, 44 |
| No overlap of turns | 367 | 7.4, 14.3 | 88, 35 |
| No overlap, and a stale try sends its commit | 343 | 12.3, 18.4 | 79, 35 |
| No overlap, and no stale copies | 247 | 20.6, 35.3 | 78, 37 |
| No overlap, and a turn waits for the last one's commit | 201 | 12.3, 33.0 | 84, 32 |
| No overlap, and no record is assumed empty | 200 | 16.9, 35.4 | 76, 33 |
| No overlap, and claims name no locks | 367 | 6.9, 19.9 | 53, 17, and every run fell back |

With 20 ms of computing in each add, overlap takes 44 a second to 357.

## Guesses

| Where the stale copy is kept | |
|---|---|
| In the process | A miss there may be a hit at the agent, so it would guess where it could know. And each new process would learn every header anew. Not built. |
| **In the agent** | It keeps recalled ranges, claims' answers and its own writes as facts about spans (`src/cache/sketch.h`). A guess costs one exchange on that machine. It also fetches the range in the background, or a node that had changed once would be guessed for ever. |

| How it is tested | |
|---|---|
| By its date, like any read | No new test is needed, but FileMan asks `$DATA` of a header all the time, and would conflict with each add. Not built. |
| **By value, in the state machine** | A commit that fails there has already counted as a write, and misled the next turn. So the leader also keeps a hash of each value set in the last 250 ms, and refuses most wrong guesses itself. |

Nothing tells a client that a guess is stale. A wrong one costs a refusal, which takes two trips, and a needless claim costs one. So a guess that has been wrong is doubted until it has been right three times.

**New records.** A cold record must be fetched, and a new one should be assumed empty. We tell them apart by whether the number is one more than a number just read. Our first rules passed the simulator, and then made 29 adds a second with real M:

- `^F(2,6020)` was taken to lie in the new record `^F(2)`, since some value held a 1. Now a short number counts only beside the node that gave it.
- A stale header gave a number that was taken, and that was blamed on the assumption. Each turn then made a real read, which waited for the last commit. Now it is a mistake only if a fresh header gives the same number.
- A header that was read before the run began can't be read again by a rewind. When 256 users began together, each probed hundreds of records inside its turn. Now the claim brings the file's last record, and those before it are guessed.

We had assumed that a stale try takes the last try's path. In VistA's `visit` and `appt` it doesn't reach some headers, so a session remembers what its turns went on to read.

## Locks in a commit

A lock that is taken and freed again is only tested. That spares the lock table its rows and a fencing number. It also keeps the rule for fairness exact: a run may pass a waiter on the strength of a lock that it holds, unless it has really unlocked something.

Claims had to learn whether a lock is free, and only the applying thread knows.

| Option | |
|---|---|
| A claim takes its locks through the log | A commit for each turn, and nothing can be handed on. Not built. |
| The leader mirrors the lock table | Every lock call pays, and inherited locks are unknown. Not built. |
| **It asks the applying thread when the claim arrives** | It asks again only if a request has named one of the locks since, so a busy line never waits for the answer. |

Writes pass between two turns. Lock calls can't, since a stream of them would keep the name taken for ever. So they wait in order of arrival. We thought of bounding that wait, but enough overdue calls would starve the claims again.

A claim that gives up on a holder still gets its turn, since a stale try's names may be wrong. For that reason too it names no new record: its creator may keep it locked for minutes.

At first a claim never waited for a name that was asked for with a timeout of zero, as TaskMan's counter is. One awaiting session among 32 then made nearly every run fall back, at 182 actions a second.
Now it waits if the run frees that name again, and none does, at 427. A busy lock that a run keeps is simply awaited, since the lock table hands it on in one trip.

The same names ended the starvation of a `transact` that reads before it takes a busy lock, which had lost all 100 tries. The pause remains for names that a transaction has not claimed, so a fifth try is still possible.

## The clock

A run reads the clock before its instant, and the throwaway stored an older time than the lock's last holder in 104 of 313 checks. Making the clock a barrier turned 35 runs into 162.

| Option | |
|---|---|
| The state machine remembers when each name was freed | A replay could test that, so escrow would still work. But every unlock would write a row, and the test would have to be exact. Not built. It would save a trip for each run that reads the clock. |
| **The leader remembers, as it does writes** | It costs about what a write's entry does. Such a commit skips escrow, since a deposit that the leader had refused would pass its replay. |

The leader doesn't know what a close frees. Taking it for every name would refuse runs whenever any process ends, so the client names its locks.

## Turns that overlap

A turn takes a trip and its run's computing, and a FileMan add computes for about 1 ms. So 350 a second was out of reach, whatever the model said of shorter actions. The model's cure for long ones was a window, which cuts a run after its last busy unlock, and doubled the waits of VistA's thirty actions.

But the stale try has shown what the run does to a header: it adds one to some of its numbers. The leader can do that too, and give the next claimant the result at once. It is only another guess, so safety needed nothing new, except for the clock: overlapped runs compare the times that they saw. In whole seconds those nearly always agree, and in microseconds they often don't, which gave 414 adds a second in the simulator.

- A wrong forecast dooms the turns behind it, and whoever began on those would fail too. So they stop being overlapped, and a third try never starts early.
- We first distrusted a forecast for 16 runs after a mistake. Nearly every session made one as it started, so nothing overlapped for the whole of a short benchmark. It is now 4.

With these, and the first two cures for new records, `bench/m_hospital.py`'s adds went from 29 to 536 a second. That was one run of 5 s on a machine so loaded that a trip took 7 ms.

## Found by the rig

A run that only read leased data skipped its check, since each answer had been true when it was given. That is all that awaited calls promise, but a transaction inside the run must see one instant.

## What is left

- 256 cold M processes that begin together made only 6 to 39 saves a second, on eight cores shared with other work, where a trip took 10 to 35 ms. Their runs fell due under their locks, so waits for reads no longer count towards that.
  We couldn't tell how much of the rest was the machine. The simulator's 128 sessions lose nothing.
- A page is never guessed, so a `MERGE` from a record that was just added costs a trip.
- A step through a busy index to a new name costs a trip, and keeps turns from overlapping.
- A batch job that reads a busy node holds up its writers for a run at a time. Its runs shrink to 5 ms once it keeps losing.
