# The soak's waits rose at minute 81, and 28 figures kept rising

**Found by** [the soak of two hours](../soak.md#two-hours-at-the-peak), whose last storm also stalled for 25.6 s. A busy machine was blamed, without proof.

**Experiment.** 213fe043 ran for 90 minutes with the long outages, on six cores and a memory file system, at 30% of that load and of its caches:
`--direct --rate 24000 --sessions 400 --memory 154MiB --cache 77MiB --room-mib 96`. It carried 28,600 requests/s through 288 faults, beside 61 rounds of the hospital, and lost no session. Every check passed.
That build's timed `LOCK` still gave up in a long outage, and [was excused](checks-excuse-cancelled-locks.md) 4,982 times.

Other processes, nearly all the system's, used 0.08 of those cores during the load. But the *host* stole up to 3.6 of them, while the machine's other 26 were busy.

## Waits

A save's median and p99 in ms, as medians of the samples of 10 s with no outage of an agent or of all servers:

| Cores stolen | Minutes 0 to 30 | 30 to 60 | 60 to 81 | The last storm, to 90 |
|---|---|---|---|---|
| Under 0.1 | 7, 21 | 8, 27 | 9, 34 | 8, 46 |
| 0.1 to 0.5 | 10, 53 | 10, 35 | 10, 33 | 12, 53 |
| 0.5 to 1 | 18, 106 | 14, 53 | 13, 34 | |
| 1 to 2 | 19, 123 | | | |
| Over 2 | 165, 17,610 | | | |

So waits follow the processor that is left. No step came with age. The first row drifts up while the data grows, and I didn't look for why.

The stall came back too, at minute 19. For 60 s the host took 2.2 to 3.6 cores: 270 sessions stood in line for locks, and a save waited 19.9 s. The line was gone in the first sample after that, and the backlog in 20 s more.
It is [the lagging load](../soak.md#a-lagging-load). Every other sampled wait of over 8 s was an outage, and at most 4.1 s longer than it. One of 27.7 s lasted to the load's end, so 4,634 actions never started.

## Memory

I found no leak. The leader's private memory stayed at 514 to 517 MB from minute 48, and its sampled heap was 4.5 MB smaller at minute 77 than at 36. Of 252 figures, 29 were called rising:

| What | Figures | Why, and its bound |
|---|---:|---|
| The kept changes | 9 | Up to 30 hours, in 2% of the disk. `--room-mib` no longer limits them. |
| An agent's cache and shared memory | 6 | They stopped at `--cache`, and 7 MB above it. |
| An M process's memory | 4 | Its index of 4 MiB, and the cache's pages. One that made 308,000 actions alone had 5.2 MB after a minute, and seven minutes later. |
| A server's descriptors | 3 | Its tables, which follow the data |
| Lines of metrics | 2 | Up to 1,024 kinds of run |
| The archive's age, the kept log's, an open's p99 | 5 | Noise: each ended near or below its first quarter. |

**Fix.** The soak now samples idle and stolen cores, and the time of a fixed piece of work, and prints them beside its verdict. A leader whose machine alone is starved [now hands over](starved-servers.md). Nothing else needed one.

**Not shown.** The old run's samples are gone, so its cause is inferred: its step came in the minute when other work began, with twice the stolen time. This run made a quarter of its requests, so it would miss what only their count brings on.
The one stall of 26 s in [VistA's clinic](../failovers-under-contention.md) was not tried again.
