# What floods of writes and of pages broke

**Problem.** Every queue had a bound, but nobody had offered three times the peak. `bench/overload` does. The figures
are single runs of 8 s with each server on one core, on a machine whose load was 40 to 65.

## Large writes collapsed

Sets of 10,000 bytes, pipelined from 400 sessions. Once one request is refused, the 63 behind it cross the network, and
some the log, only to be refused in turn. Then the session sends all 64 again.

| Option | Carried/s of 14,000 | Of 30,000 | Refusals at 30,000 |
|---|---|---|---|
| A fixed window of 64 | 5,703 | 2,532 | 597,208 |
| Each refusal halves the window (9a4328b) | 10,371 | 8,963 | 12,192 |

The leader could also remember each session's refused number, and keep later requests out of the log. We didn't build
that: it would still decrypt them, and the narrower window left little to save.

## A get waited behind every page

4,000 sessions asked for pages of 256 KiB, 4,500 to 6,000 a second.

| Option | A bystander's longest get | Leader's memory |
|---|---|---|
| One queue of reads | 8,991 ms | 596 MB |
| Pages wait apart, and 32 run | 6,212 ms | 480 MB |
| And each agent's only as fast as it takes them (2147006) | 176 ms | 216 MB |

**A wrong guess.** We took the queue before the reading threads for the whole cause. Once that was out of the way, the
answers piled up on the agent's connection instead, where nothing can overtake. The second option was not committed.

## One client took every read of its agent

A raw client that asked for a 1 MiB value a thousand times, from one session or from a thousand, put its agent's
connection over 8 MiB behind. The leader then answered `retry` to another client's small read. Only pages took turns, and
a get's size is unknown until it has run.

To keep such an answer until its turn would cost a megabyte for each session. To run every read in a turn would slow the
small ones. So the leader drops a large answer only when there is a queue, and reads again in turn. The agent holds each
session to the one `Reads` that the protocol allows, which also protects followers. The other two options were not built.

## Why pages lose throughput under a flood

Whole runs could not say: on shared cores one build kept 73% and 64% of its peak at three times the load, and only 81%
and 83% at the peak itself. So three saturated clusters ran at once on the same cores (20 to 23, busy with other work), and
we compared the leader's CPU for each page. 400 sessions, five rounds of 7 s:

| Sessions ask for | Leader's µs a page | Its page faults a page |
|---|---|---|
| One page at a time | 609, 481, 586, 633, 534 | 3 to 5 |
| Four, as in a flood, answered together | 658, 630, 675, 737, 664 | 34 to 47 |
| Four, and a turn ends after one while others wait (c4a1614) | 614, 508, 616, 649, 562 | 3 to 4 |

So a flood cost the leader 18% more for each page, and now costs 4% more. From the agents' caches, batches cost the same as
single pages (within 2% in three rounds), and shorter answers gained nothing, so we have no cause but noise for that miss.

**A wrong guess.** A first comparison, of 4 s, showed no loss. It ended before the sessions had begun to batch.

**The 68% did not come back.** That figure set one run against the best of several, on a machine whose speed drifted. With no change to how pages
are queued, three more runs of the whole script kept 106%, 95% and 92% at three times the peak, at a load of 40 to 48. Local connections had moved to
shared memory meanwhile. The leader's core is the limit: in one more pair of runs it spent 481 µs on a page at 2,000 a second, and 550 µs in a flood, when it
carried 1,800. Half of that is encryption and copying. We looked no further.

## The runs behind the table of 0.5.0

These are single runs on a 32-core AMD EPYC virtual machine whose cores and disk were shared with other work. The clinic
and the writes ran at commit eae3e29, at a load near 30. Cached pages ran at 40e26f6, on eight cores
of their own. Uncached pages are the worst of three later runs at a load over 40; the others kept 95% and 106%. The same offer could be carried 30% better or
worse a minute later, which is how a row comes to pass 100%. The goal is 80%, and single earlier runs have missed it:
uncached pages kept 61% and 68%, and cached ones 75%. Large writes once kept only 72% of a peak that came from 3 s trials.

## The runs of 0.6.0

```sh
./run build && cmake --build build --target flood
bench/overload/overload.py
```

Each of three servers has one core and `--memory 256MiB`, and two agents share a fourth core. The script raises an
open-loop load until the cluster falls behind. The most that it carried is the peak, and then fresh clusters are offered
once and three times that, for 15 s each.

| Load | Is |
|---|---|
| clinic | The serial clinic: 6,000 sessions, 5,000 patients, 10 ms of thought |
| small-writes | Pipelined sets of 40 bytes from 4,000 sessions |
| large-writes | The same of 10,000 bytes, from 400 sessions |
| pages | Pages of 256 KiB for 4,000 sessions, with no cache |
| cached-pages | The same from the agents' caches |

In the floods every session holds a lock. One that is 256 writes or 4 pages behind drops further offers, as the clinic
does once all its sessions are busy. Beside each load, 200 *bystanders* hold locks and make 20 writes and 20 gets a
second between them. Memory is the highest resident size of any one process.

| Load | Offered/s | Carried/s | Of the peak | Leader's refusals | Server MB | Agent MB | Bystander's longest wait, ms |
|---|---:|---:|---:|---:|---:|---:|---:|
| clinic, 1× | 548,723 | 548,363 | 100% | 0 | 290 | 79 | 68 |
| clinic, 3× | 1,646,169 | 567,494 | 103% | 0 | 358 | 83 | 113 |
| small-writes, 1× | 227,620 | 170,796 | 75% | 126,442 | 276 | 94 | 1,191 |
| small-writes, 3× | 682,860 | 214,301 | 94% | 226,064 | 266 | 74 | 751 |
| large-writes, 1× | 16,752 | 14,160 | 85% | 3,072 | 451 | 70 | 36 |
| large-writes, 3× | 50,256 | 14,344 | 86% | 2,684 | 473 | 63 | 50 |
| pages, 1× | 1,952 | 2,042 | 100% | 0 | 133 | 90 | 99 |
| pages, 3× | 5,856 | 1,839 | 90% | 0 | 138 | 88 | 99 |
| cached-pages, 1× | 6,853 | 5,311 | 77% | 0 | 97 | 63 | 17 |
| cached-pages, 3× | 20,559 | 5,603 | 82% | 0 | 139 | 65 | 10 |

No call failed, no session expired, and no client so much as doubted its lease.

These are single runs of release 0.6.0 on a 32-core AMD EPYC virtual machine whose cores and disk were shared with other work, so the peak itself moves from minute to minute. That is how a row comes to pass 100%.
In one other set of runs, pages at three times the peak carried 70%, and small writes at once the peak carried only 35%, with a bystander's wait of 1.8 s.

## The bounds that we settled on

These are as of 0.8.0.

| Where | Queue | Bound | When it is full |
|---|---|---|---|
| Client | A session's unanswered calls | 1,048,576 | A further call fails with `limit` |
| | Bytes not yet taken by the agent | 1 MiB | Calls wait in their sessions; renewals pass |
| Agent | Bytes not yet taken by the leader | 1 MiB | Each client may add 64 KiB more, then gets `retry` |
| | | 16 MiB | Only renewals, cancels and unlocks pass, and at 64 MiB nothing |
| | Bytes not yet taken by one client | 4 MiB | Its reads get `retry`. At 16 MiB it is disconnected |
| | Messages of reads at the leader | One of each session, and 8 MiB of one client | `retry` |
| | Ranges being fetched | 256 | Reads go to the leader without asking for a range |
| | An OMI connection, each way | 1 MiB | It is closed |
| Leader | Requests not yet applied | 65,536 or 32 MiB | `retry`. Renewals, cancels and unlocks have eight times that |
| | Requests of over 8 KiB, and heavy ones, in the log and not yet applied | 2 MiB | They wait outside it, in turns by session, so that small ones pass |
| | Requests of over 8 KiB that wait outside the log | 64 MiB | `retry` |
| | Smaller ones that wait there, for a scout, a turn or their session's earlier request | 32 MiB, and 64 MiB for a session's first | `retry` |
| | The weight of lighter ones | 32 MiB | They take those turns too |
| | Increments and conditions that no scout has weighed | 4,096, a condition counting as 16 | Further ones are scouted |
| | Scouts of conditions that weigh over 256 KiB | 4 | They wait in order |
| | Writes waiting for caches or claims | 65,536 or 64 MiB | `retry` |
| | Claims | 16,384 or 64 MiB | `retry` |
| | Transactions that are arriving in parts | 512 MiB, each counting 16 MiB more than it has | A first part gets `retry` |
| | Large replies not yet confirmed | 256 MiB, and for one process as much as is still free | Atomic groups with many increments get `retry` |
| | Messages of reads not yet answered | 131,072 or 64 MiB | `retry` |
| | Of those, running | 256 | They wait in order |
| | Of those, with a page or over 32 KiB of answers | 32, and 6 of one agent | They wait apart, in turns |
| | Bytes not yet taken by one agent | 512 KiB | Its pages wait |
| | | 8 MiB | Its new reads get `retry`, and at 16 MiB so do finished ones |
| | Answers sent since the last commit | 2 MiB | They wait, so that heartbeats never queue behind more |
| | Log sent to a follower, not yet on its disk | 8 MiB | Sending waits |
| Follower | Reads that it runs as a steward | 16,384 or 64 MiB | They go to the leader |
| | Bytes not yet taken by one agent | 16 MiB | Its finished reads get `retry`, though a leased range still goes |
| Any server | Entries handed to the applier | 1 MiB | They wait in the log |
| | Log kept in memory | 64 MiB | It is read back from disk |
| | Groups of entries to read ahead for | 256 | They are skipped |
| | Values read ahead | 32,768 | They are not kept |
| | Admin calls on the disk | 64 | `retry` |
| Any | Bytes queued on one TCP connection | 256 MiB | It is closed, and its calls are sent again |
| | Messages that one carrier has read ahead | 512 KiB, each counting 512 bytes more | They wait in the sockets |

Merges, writes into running merges, `set_piece`, `set_extract` and tests of existence are always scouted. Increments and other conditions are when many are
unapplied, and for a second after one has proved heavy.

Groups with heavy conditions have a line of their own. Between two of them, waiting large writes may do as much work as the first did, up to 4 MiB.

A read with no page is known to be large only once it has run. If others are waiting, or its agent is behind, the leader
drops the answer and reads again in its turn.
