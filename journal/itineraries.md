# One machine's misses teach the others

## The problem

[On 300 machines](where-the-time-goes.md#larkfield) the slowest saves were the first of their kind on their machine. Each missed nine headers, parameters and dictionary entries in a row.
100 agents on one quiet machine show the same: a save's p99 was 81 ms, or 28 trips, and the slowest 1% spent 40 ms in 10.7 misses. Half of that was in the parameters.
[Pointers](following-pointers.md) can't help. The keys come from the program's text, and each agent must learn its rules afresh.

## Options

| | |
|---|---|
| Fetch a small global whole | That suits only the benchmark. VistA's dictionary is far too large, and headers lie in the largest files. Not built. |
| Send every agent what several have missed | A chart that is opened at two desks would go to 300 machines. A threshold that prevents it leaves dozens of slow saves of each kind. Not built. |
| The server chains the misses that it sees | Once its guesses work it sees no more misses, so it can't tell what is still wanted. And a wide fill hides all the reads after it. Not built. |
| **The agent reports what an action was the first there to read** | Chosen. The report is the same whether a range was missed or foretold, so what is no longer read drops out after three reports. |

A range is foretold if two of the last four itineraries that missed the same record have it. That leaves out each action's own chart, and makes the third machine the first to gain.
The server only names the ranges, within the agent's rights, and the agent fetches them as any others. That costs one more trip than sending them would. But the server needn't know what the agent holds, the miss's own answer isn't delayed, and the window for thin links applies.
All of it runs on the reading threads. Leased caches have none, since each range that they hold in vain holds up a writer.

It replaces nothing. Pointers follow keys that differ each time, and this follows those that don't. The first machines still need the rule for dictionaries.

## Counts

The machine's load was several hundred, so we counted in the agents: the reads that went to a server, or waited for a fetch, while an action ran on that machine.
The mix had 60 agents of three terminals, and 60 actions a second for 20 s. These are single runs of one build, side by side.

| | With no reports | With them |
|---|---:|---:|
| A save's waits: mean; p90; p99; the most | 1.6; 4; 14; 56 | 1.0; 2; 4; 6 |
| A view's | 1.1; 1; 4; 7 | 1.0; 1; 2; 4 |
| MB of fills, from the start | 63 | 65 |
| Fetches that nobody had asked for | 623 | 2,172 |

The three worst saves on the left waited 40 times or more. We think that they read behind a wide fill that the load had made slow, which a quiet machine would not show.
What is left is the first miss, the wait for the rest, and keys of the action's own, such as its clinic's diary.

## Times

One build ran alternately with and without reports, on 32 cores: 60 agents of two terminals, 130 actions a second for 11 s, and about 510 saves. Answers were not checked. Reports then went as messages of their own.
The host withheld 37 to 205 s of processor time from the first three runs, which are in brackets, and the first of them timed out. A quiet trip took 2.9 ms.

| | Without | With |
|---|---:|---:|
| A save's p50, ms | (22), 19 | (69), 17, 16 |
| Its p90 | (49), 42 | (156), 33, 31 |
| Its p99 | (118), 87 | (253), 57, 61 |
| A view's p99 | (29), 21 | (96), 20, 18 |
| The slowest 1% of saves, mean ms: misses | (69), 45 | (102), 17, 23 |
| Computing | (40), 39 | (69), 35, 37 |

So a save's p99 fell from 30 trips to 21, against only one quiet run. **The goal of ten is missed.** The slowest saves are now the largest, and [their computing](m-computing.md#a-cold-process) alone is twelve trips.

## What failed

- **A message for each report.** An action that read four cold charts sent one, and three stories of [an overload](overload.md) failed. A report now rides on the agent's next miss, and goes alone only after 250 ms without one. The rush of sign-ons then went from 8.4 a second to 15.8. It had been 10.0 with no itineraries.
- **Leaving to a miss what the window had no room for.** The first version was slower than none. A dictionary's stops were too large and never came, while its small ones cut it into fragments, so that no wide fill could come either. Stops now queue, and are counted at their size on the link.
- **Counting slow reads in the run log.** On a busy machine a local answer takes as long as a trip, and two runs showed no gain that was there.

## Two slower reports

**One that sorts in scratch** and then reads its records had become three times slower. Its index was still in its run, where the agent can't see it, and 64 waits end no run.
A run with no lock and 128 writes now ends at the third miss after it has stepped to a key of its own. In the simulator a report of 200 lines waited 203 times, and now under 35.

**A short cold one** had lost 22%. Its rule spent all its credit on running ahead, in fetches of four, and never had the surplus that hands records over. So the process asked its agent for each of 500 records, where 0.9.0 asked 55 times. Those calls then used up the run's time, which cost a commit and a miss more.
Now a reader who has skipped nothing for eight steps needs no credit, and it asks 47 times. It still waits for two reads of its own scratch root and one more commit, which 0.9.0 did not.

| `bench/m_reports.py`, ms: single runs on a busy machine | 0.9.0 | Before | After all three changes |
|---|---:|---:|---:|
| 1,000 records sorted in scratch | 485, 479 | 997, 596 | 140, 183 |
| 2,000 along a list | 138 | 220 | 117 |
| The same, printing each | 223 | 370 | 295 |
