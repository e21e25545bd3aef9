# The clock is a read

**Problem.** 0.9.0 ended a run at any reading of the clock that followed a write or a lock, or the write could have appeared after the time that its program had seen.
Real programs stamp each record under its file's header lock. So that lock was really held, across two commits, and turns couldn't overlap. Adds to one file fell from 1,132 a second to 88.
A trace of the hospital's thirty actions showed that the clock caused 71 of their 139 waits.

**The rule.** `$HOROLOG` shows only seconds. So a commit carries the end of the second that its run read, and the leader refuses it unless it logs it before then. Reads already wait for logged writes, so whoever reads a later second finds the run.

## What it gains by itself

These are the simulator's hospital, with a round trip of 2 ms. The first column has the bounds that its tests had.

| | Before | With deadlines |
|---|---:|---:|
| The thirty actions, waits | 113 | 39 |
| Registering a patient, waits | 22 | 1 |
| 32 users add to one file: waits for each | 4.2 | 2.04 |
| Trips between two such adds | 3.8 | 0.14 |

With real M on a quiet machine, 2 ms from the servers, three runs made 928 to 1,085 adds a second and 301 to 596 tasks. Held output had landed by then too.

## Choices

| Whose clock? | |
|---|---|
| The time of day, with a bound on its skew | One wrong clock would then lose a promise in silence. Not built. |
| The agent converts the deadline | It needs the client's steady clock, which a container may shift. Not built. |
| **The client converts it, by a stamp of the leader's** | A stamp says that the leader's clock had reached some time when it arrived. Delay and drift only make the deadline early. |

The session converts it at each sending, and forgets its stamp whenever its way to the leader changes. Only a new agent stamps, and only in format 8. So no deadline reaches a program that would drop it.
If a commit must be sent again and there is no stamp, a refusal goes in its place, under the same number. The log then says whether the first copy applied.

Such a commit never uses escrow, since a replay can't tell whether it was in time. It needs no proof either, which was 4.9 KB of an average commit's 8.6.

| Near the end of a second | |
|---|---|
| Send it, and rewind if it is late | That costs two commits, and in a crowd it dooms the turns behind. It remains as the last resort. |
| **Sleep through the second's last moments, before the reading** | The margin is a commit's time and the stamp's drift: 5 to 25 ms. A long job is cut just before it, and loses no work. |

After two late tries a reading ends the run, as it used to. So a slow recall or a long transaction still gets through.

## What went, and what that costs

0.9.0 also let a run read any clock after a guess, or in a transaction after a lock. The leader checked that those had been true since, and overlapping turns compared their readings. All that is deleted, and a fine clock is now a barrier there too.

- 32 users whose transactions read `$ZUT` under one lock fall from over 300 a second to 47 in the simulator, since they await their calls. No VistA routine reads `$ZUT`.
- A run of 0.9.0 that still asks for that check is refused, and awaits its calls.
- The same check had covered a transaction that tries a busy lock while it has assumed another. We first made that await its calls, and a test showed 60 awaited calls where there had been under 20. Now its commit names the lock, and the leader checks that nobody has freed it since. As before, it misses a holder that expires in those milliseconds.

## Wrong guesses

- The agent first passed on only its own estimate of the leader's clock. The client couldn't tell how old that was, so its margin was too short. The stamp now has its age.
- A sleep until the end of the second woke a little early on a fast clock, and the run was late twice.
- Two clocks that drift apart by 2% still outran the margin, in 9 of 60 saves at a second's end. The margin now grows after a refusal.
- The simulator reported two late writes that were none. It had dated a write by its log entry, which may wait for room, though reads wait from the moment that the input has its number.
- `time()` lags the precise clock by a few milliseconds, so the engine could have shown one second while the deadline was the next one's. It now reads the precise clock.

Seven planted bugs cover the guards: no deadline after a guess or a lock, none for a run that only locks, none on a resend, no check, a check before the recalls, escrow, and no allowance for drift. The stories in `tests/sim/scenarios/deadline_test.cpp` and `runs_test.cpp` catch each.

**Not closed.** A forward step of the time of day lets a later second miss a run that is on its way.
