# The soak

Runs of minutes once hid [a collapse at two hours](lease-table-over-time.md). [The soak](../docs/internals/fault-rig.md#the-soak) looks for the next.

Later work found [why its waits and memory rose](bugs/soak-slows-and-grows.md), and ended [its excuse for `CANCELLED`](bugs/checks-excuse-cancelled-locks.md).

## Choices

| Problem | Choice | What lost, and why |
|---|---|---|
| A restart empties a process, and an election the leader's tables, so faults hide leaks. | Storms at both ends, and between them faults on only one follower, replica and agent. The last storm meets aged state. | Faults all through: no server would live for two minutes. |
| The clinic gave its waits and wrong answers only at its end. | `larch bench clinic --progress` | Many short clinics: no M process would grow old. |
| Each server keeps log in half of the free disk, and changes in a quarter. Five on one disk would fill it, and level off only then. | The shim reports twice the reserve and a fixed room R as free. The rule `kept <= (R + kept) / 2` then stops the log at R, and the changes at R / 3. | A small tmpfs for each: the reserve grows with the store, so the room would shrink as the run goes on. |
| The feed's copy gains tens of millions of nodes. | SQLite, with a checksum for each value, and the position in the same commit. Its reader is killed too. | A second cluster: three more copies on the disk. |
| The clinic has no scratch or `TSTART`, and its processes never end. | Small rounds of the hospital beside it, each checked and then killed. | One long hospital: its check keeps every action in memory. |

## Long outages

The first run kept every server down for 11 s, and failed: M's timed `LOCK` raised `CANCELLED`, and the clinic trapped no error. Outages of all servers, and of agents, were then cut to 3 s.
That weakened a fault test to pass it, and left two promises unsoaked: no fault of servers expires a session, and a client may be cut off for 7 s. A second reading weighed these:

| Option | Verdict |
|---|---|
| The `LOCK` gives `$TEST=0` | A wrong answer: it says that somebody has a free name. |
| It waits for the cluster | It would ignore its timeout without limit, which was [a bug](bugs/k17-lock-waits-ignore-time-and-interrupts.md). |
| The loads may lose sessions | Their checks of locks and doses would have to go. |
| The loads note each `CANCELLED` and ask again | Chosen. The error is documented and changes nothing, so the test was wrong. |

Servers' outages are again the rig's, of up to 13 s, and agents' last up to 6.5 s. Each noted error must come over 7 s into an outage, and at most 2 s after it. Two faults go further, with an M process as witness:

- `long_outage` keeps every server down until a timed `LOCK` has given up, and for 2 to 16 s more. The session must still hold its earlier lock, and not the one that it gave up.
- `lose_agent` freezes or kills a fifth agent until its program's lock comes free, which must take over 7 s. That program's next write must raise `EXPIRED`, and not apply.

A trial with outages of 19 and 21 s noted 354 such errors, lost no session, and passed every check. The hospital failed one more way: it took `%LARCH-I-WAITING`, from a process that starts in an outage, for part of a screen.

## A lagging load

At a load average of 180 on 32 cores, the clinic fell to a quarter of its rate and stayed there. I blamed the rig's proxies, but it lagged without them too.
Of 600 sessions, 506 were in line for `^ZBOR(0)`. Its holder makes two reads and a commit before the next grant's commit, a commit took 35 ms, and the clinic asks for that lock 20 times a second.
So the soak now says when the load lags. Side by side at 8,000 requests/s on that machine, in one run of 18 s each, a save's median was:

| Route | No stewards, ms | Stewards for half the agents, ms |
|---|---:|---:|
| Through proxies, with servers 1 ms apart | 168 | 394 |
| `--direct` | 103 | 124 |
| `--direct`, without runs | 621 | |

Proxies stay the default, since only they give partitions, and escrow seldom opens without them.

## The first run

It had 16 minutes at 8,000 requests/s, with `--memory 64MiB --cache 8MiB --room-mib 64`, at a load average of 110 to 230. Every check passed, but it was too short for everything to level off.

| Median in each steady quarter | 1 | 2 | 3 | 4 |
|---|---:|---:|---:|---:|
| The largest server's private memory, MB | 264 | 379 | 402 | 424 |
| An M process's, MB | 1.60 | 1.66 | 1.71 | 1.75 |
| Sessions in line for a lock | 1 | 11 | 92 | 140 |
| A store, MB | 18 | 21 | 27 | 32 |

At ten times the rate, two hours would make five stores of 2.1 GB, about 3.5 GB of log and changes, a copy of 1.3 GB, and 5 to 8 GB of backups: 20 to 24 GB.
A shorter run found [a hang at a server's start](bugs/server-hangs-without-threads.md).

On a machine of its own, one run of 48 s with the defaults carried 91,000 requests/s on 8.5 cores. But the rig's one Python process, with the proxies, used most of a core, and a save's median was 56 to 495 ms.
So at the peak, prefer `--direct`, and run the proxies' faults at a lower rate.

## What grew

I found no leak, only bounded caches that take longer than 16 minutes to fill. The evidence is jemalloc's heap profiles of a soak with `--memory 64MiB --cache 8MiB` (`MALLOC_CONF=prof:true,lg_prof_interval:29`), and the longer runs below.

| What grew | Cause | Bound |
|---|---|---|
| A server | Cached blocks, 57 MB | `memory`, which held |
| | The log's tail, 80 MB | 64 MiB of payloads, whatever `memory` is |
| | The leader's write window, 75 MB | 524,288 writes or 64 MiB of keys, likewise |
| | The log's index, 7 MB | About 70 bytes for each entry that the log keeps |
| | Memory beyond the live heap, about 135 MB | Each arena's peak. See below. |
| An agent | Its cache | `--cache`, which held |
| | What it guesses from, up to 16 MB | It was 16 MiB whatever the cache. It is now no larger than a cache of 1 MiB or more. |
| | Lines of metrics | 1,024 kinds of run |
| An M process | Its index of the agent's ranges | 4 MiB |
| | Its shared memory | Pages of the agent's cache that it has touched, which cost nothing more |
| A server's descriptors | Tables and the log's files | They follow the data. Tables keep at most an eighth of the limit. |
| The line for a lock | An overloaded machine, as above | It stayed at 1 or 2 for 40 minutes at the same rate. |

An M process of the soak acts less than once a second, so its index is still filling after two hours. To see its end, one process took a whole clinic's actions (`--mumps --sessions 1 --think 0`).
With 200 patients it stayed between 1.5 and 1.7 MB for 24,000 actions, which is about ten hours' worth. With 30,000 it rose to 5.0 MB in 70 s, and stayed there for two minutes more. So allow 5 MB for each, and not the 1.6 MB of a young one.

I also read the tables and queues of runs, claims, tips, stewards, the feed, usage counts and rights. Each has a limit, or ends with its request, session or connection.

## Threads and freed memory

A server started about 200 threads: 64 for cold reads, 64 for warming, 16 readers and smaller pools. They wait for [a large database's disk](many-tables.md), so sizing them by cores would starve it.
A pool now starts with one thread, and whichever takes the last idle place starts a spare. So the event loop never pays for a start, and the limits are the same. Threads never end, and a restart's replay can bring a server to about 125.

Below are three servers with `memory = "128MiB"`, 15 s after 20 s of `larch bench mix --patients 40000` with no agent's cache. Each row is one run, at a load average of about 100, which was too noisy to compare speeds.

| | The leader's threads | Its private memory, MB | Its live heap, MB | A follower's private memory, MB |
|---|---:|---:|---:|---:|
| Before | 204 | 341 | | 274 |
| Threads on demand | 52 | 369 | 295 | 298 |
| That, and jemalloc's background thread (chosen) | 54 | 316 | 294 | 216 |
| That, and 8 arenas in place of 128 | 54 | 311 | 295 | 234 |
| That, and both | 55 | 310 | 295 | 192 |

I expected fewer threads to save memory, and they didn't: an unused thread costs almost none. The first row also made a third fewer requests than the second, so its caches were emptier.
Fewer arenas lost because threads would then share their locks, at a cost that I couldn't measure.

The first version started a thread even in a pool of none. Every M process has such a pool, saw a strange thread, and made no runs. Every answer was still right, so the clinic's and the hospital's tests passed. The quick form now demands runs.

## The quick form

`--quick` has 45 s of load, a long outage, a power cut and a lost agent, and all the final checks. It shrinks the write window and the log's tail too, so every cache is full within seconds.

| How to see a leak | Verdict |
|---|---|
| A rising trend | On a slow machine, caches are still filling. |
| The heap's floor in the last quarter against the first | It failed one run of three on two busy cores, where a compaction held 11 MB for a whole quarter. |
| After the load, wait for each live heap to fall under a fixed limit | Chosen. Work in progress ends, and a leak doesn't. |

It passed ten runs of ten on a busy machine, six of them on two cores. They left at most 15.7 MiB in a server and 5.7 in an agent, and the limits were then set at 24 and 8.
With a write window and guesses that never forgot, it failed: the leader had 25.1 MiB, and the agents 10 to 57.
It makes only some 10,000 to 28,000 logged requests, so it misses leaks of under about 1 kB for each. Those need the long form.

## Through the proxies

This run and the next began before the long outages were back, so theirs lasted at most 3 s. They also had the old threads and allocator.

It had 40 minutes with `--rate 8000 --sessions 400 --memory 64MiB --cache 8MiB --room-mib 64`, on a memory file system, at a load average of 55 to 135.
It carried 9,518 requests/s through 134 faults, with 344,000 receipts from escrow and 35,000 claims. No session was lost, and the longest stall was 4.6 s. The feed's copy, every server and a restore equalled the database.

| Median in each steady quarter | 1 | 2 | 3 | 4 |
|---|---:|---:|---:|---:|
| The leader's private memory, MB | 352 | 380 | 391 | 401 |
| An agent's, MB | 28 | 29 | 30 | 31 |
| The longest log, MB | 178 | 278 | 379 | 480 |
| An open's median, ms | 34 | 30 | 30 | 36 |

Of 240 figures, 24 were still rising. At this rate the log reached its limit only in the last minutes, and its index grows with it. I didn't profile this run, so that is only the likely cause of the leader's last 20 MB.

## Two hours at the peak

It ran 55a35f8c with the defaults and `--direct`, on twelve cores of a machine whose other twenty built and tested. It carried 95,576 requests/s through 403 faults, beside 84 rounds of the hospital, and lost no session.
Every answer was right. The feed's copy of 45.8 million nodes, every server and a restore equalled the database. It needed 14.4 GB. [The plot](../docs/images/soak.png) shows it.

Of 240 figures, 28 were still rising, apart from those that follow the data. The servers' memory, the log, the kept changes and the tables of locks and sessions were level.

| Median in each steady quarter | 1 | 2 | 3 | 4 |
|---|---:|---:|---:|---:|
| A save's p99 in each 10 s, ms | 56 | 47 | 69 | 327 |
| A view's | 33 | 27 | 28 | 103 |
| An M process's private memory, MB | 1.97 | 2.18 | 2.37 | 2.59 |
| An agent's shared memory, MB | 140 | 169 | 191 | 203 |
| The leader's descriptors | 74 | 83 | 90 | 97 |

**The waits did not level off.** They were flat for 80 minutes, and then rose in one step. That was the minute in which I started the whole test suite on the other cores and the same disk, which spoilt the experiment.

| Median for each 10 s | Minutes 70 to 80 | 83 to 106 |
|---|---:|---:|
| The leader's log entries | 13,578 | 6,241 |
| Its CPU, s | 20.9 | 20.6 |
| The M processes' CPU, s | 18.2 | 30.4 |
| The sampler's own CPU, s | 0.12 | 0.24 |
| Time stolen by the host, s | 0.97 | 1.78 |

The sampler does the same work all through, and its cost doubled too. So the machine probably got slower, but only a run on a machine of its own can show that Larch didn't.
In the last storm the load then fell behind, with 400 sessions in line for a lock. The longest stall was 25.6 s, and 10,820 actions never started. That gave the whole run a p99 of 17.7 s for a view or an open, and 2.0 s for a save.
It is the pattern of [a lagging load](#a-lagging-load): with no spare capacity, a backlog drains slowly.
