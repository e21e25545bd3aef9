# What overloaded the leader, and who answers reads

**Problem.** The target is 800,000 requests/s, and a machine here runs out of packets at 40,000 to 60,000 a second. One
request in ten is a write that no cache can answer. All figures are from three 8-core servers and 30 one-core machines with
10 agents each, 2 ms apart through tunnels that use the machines' own cores. They are single runs of 6 to 20 s on 35 million nodes.

## The first try collapsed

At 80,000 requests/s all was well: a view's p99 was 18 ms. At 800,000, pipelined, the cluster went through 60 elections in
95 s, carried 34,000 requests/s and lost 9,363 sessions. We had expected it to be slow, not to fall over. There were four causes,
found one after another.

| Cause | How we knew | Fix |
|---|---|---|
| Up to 8,192 fills of 128 KiB started at once. Most likely heartbeats queued behind them. Each election then emptied the caches again. | The first term ended under a second into the run | At most 2 MiB of answers since the last committed entry (0b6acf0). No election since. |
| Refusals came back as retries, and a busy connection got no fills, so that one read became a hundred | 2.8 million refusals for 0.3 million requests | Queue a message from every session before refusing any, and never drop a fill (a373125). No refusal since. |
| One change a second to the dictionary made every agent fetch 128 KiB again | 60 MB/s of fills at only 80,000 requests/s | Lease it in pieces of 3 KiB (bb5c60c). The mean fill fell from 21 to 7 KB. |
| Comparing keys took 45% of the core thread: a scan of recent writes for each fill, and one large interval tree | `perf` | A hash of the first subscript in front of both (5f07a40) |

**A wrong guess.** With the core thread at 100%, we were about to move TLS and system calls to more threads. The profile showed
them at under 20%. The rest was our own data structures.

## All agents on the leader, against every server

At 600,000 requests/s, serial, with the same machine leading:

| Option | View p99 | Open p99 | A write, p50 | Tunnel on the leader, on followers |
|---|---|---|---|---|
| All agents on the leader | 56 ms | 107 ms | 30 ms | 69%, 4 to 10% |
| Followers only relay (d4198a6 is the last with this) | 49 ms | 84 ms | 29 ms | 34%, 62% |
| Followers also answer reads (d0e4eb5) | 31 ms | 57 ms | 22 ms | 32%, 65% |

A compaction ran during the first two and less in the third, so the gap is overstated, and an earlier run of the second reached
30 ms. What decided it was 800,000 requests/s, pipelined: a view's p99 was 33 ms with followers answering, and 738 ms in an
earlier run that kept most agents on the leader. Relaying alone was not run at that load.

We first measured followers' reads as a loss, 294 ms against 52. That run had another machine as leader, and hardly used them:
a saturated leader reads many messages a packet, so its count of packets stayed under the threshold and it sent few agents away.
The count now weighs reads, and the leader keeps less the more there is (13acffc).

Below the threshold every agent stays on the leader, since a follower adds a round trip to everything.

## How a follower reads

The usual way is to ask the leader for its commit index and wait to apply that. Then every read waits for the follower, and the
leader's own reads must wait too, since a follower can be ahead of it. A range's lease would also race with its recall.

Instead the follower reads first, and the leader checks the keys against its recent writes. Nothing waits, and the leader's verdict
takes the answer's place in the ordered stream. The leader turned down 4% of drafts on these machines, and reads those itself.

## A thousand agents

With 1,000 agents on one machine, a turn of the leader's loop wrote to every agent before Raft's next message left, and an entry
took over 100 ms to commit. Writing to agents for at most 1 ms a turn (6b909fd) brought that to about 5 ms, on a busy machine.

That leader still saturated at 80,000 requests/s, below its threshold of packets. [Spreading by lag](spreading.md) takes it from there.
