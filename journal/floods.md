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
