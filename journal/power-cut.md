# The seconds after a power cut everywhere

**Problem.** On separate machines, every server was down for 4 s, and requests waited 7.7 and 9.0 s. The agents' logs showed a leader 5.7 s
after the cut in both runs, so TCP and the agents' back-off were not the cause.

We repeated it on one busy machine (a load of 27 to 51 on 32 cores, folders in memory): 35 million nodes, 80,000 clinic requests/s, `kill -9` of all three
servers, the witnesses removed, and a start 4 s later. `larch status` was asked several times a second. Two runs of each build, in seconds:

| Step | 0.2.0 | Now |
|---|---|---|
| Opening the folder, mostly checking 350 MB of log | 0.7, 1.0 | 0.3, 0.3 |
| Until there is a leader | 1.1, 1.1 | 0.7 to 0.9 |
| Replaying the log since the last flush | About 0.5 | 0.4 to 0.7 |
| The backlog, on cold caches | 1.0, 0.6 | 0.6, 1.1 |
| The longest wait, less the 4 s | 3.5, 3.2 | 2.5, 2.7 |

- Most of the opening was page faults, in two fresh buffers for each segment. One buffer now serves them all.
- An unverified server [waits a second](doubtful-disks.md) before it votes. That second began once the folder was open. It now begins when the
  folder is locked, since no earlier start can vote after that.
- An agent's dials were up to a second apart, which that wait had hidden. With no leader in sight they are now at most 250 ms apart.
- The replay [reads ahead](applying-thread.md) when it meets the disk. That could not show here.

## What was left in 0.3.0

On separate machines, calls then stalled for 5.7 to 7.1 s, which includes the 4 s without power. `tests/rig/stalls.py --faults power_cut` repeats
it on one machine. From the servers' start, by their logs, in four trials at 80,000 requests/s:

| Step | Ends at, s |
|---|---|
| The folder is open, which the next step hides | 0.2 to 0.3 |
| The unverified servers' second, and an election | 1.05 to 1.09 |
| Every agent is attached | Within 2 ms of that |
| The log since the last flush is replayed, and the longest call is answered | 1.3 to 1.6 |

So the agents' back-off costs nothing. One wait was needless: the new leader held writes for 300 ms, for cache leases that had ended during the
voters' second. The votes now say when those ended, as in any election. The longest wait beyond the outage, in eight trials at a load of 29 to 37:

| Requests/s | Before, s | After, s |
|---|---|---|
| 1,000 | 1.34 to 1.40, median 1.36 | 1.17 to 1.31, median 1.21 |
| 80,000 | 1.35 to 1.74, median 1.47 | 1.21 to 2.05, median 1.50 |

Under load the replay hides that wait, and no gain shows. The further second of the clinic's lock calls on separate machines was not traced.

## Not built

| Option | Against it |
|---|---|
| Keep the commit index in the log, and replay during the wait | A new format, and a new thing that an old disk could claim, for at most 0.7 s |
| Flush more often, for a shorter replay | More compaction at every peak, to shorten a rare outage |
| No wait, where the candidate counts only votes of starts that answered its poll | About 0.6 s, for a new rule of elections that needs a new format in a rolling upgrade. A reboot takes far longer. |
| A shorter wait | It bounds how slow a disk may be in any election |
