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

Not built:

| Option | Against it |
|---|---|
| Keep the commit index in the log, and replay during the wait | A new format, and a new thing that an old disk could claim, for at most 0.7 s |
| Flush more often, for a shorter replay | More compaction at every peak, to shorten a rare outage |
| A shorter wait | It bounds how slow a disk may be in any election |
