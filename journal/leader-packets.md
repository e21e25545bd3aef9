# What the leader's packets were, and which could go

**Problem.** At the ordinary peak on 160 machines a save's p99 was 226 ms against a goal of 180, and with 1,000 agents 352 ms.
We suspected the leader's link, but had never counted what crossed it.

A scratch build recorded every message, write to a socket, log sync, commit and apply, on servers and agents. `ss` gave the
segments without data. All runs are on three 8-core servers, with one-core client machines. Their hosts were shared: the same
load gave a write's median as 3.5 ms on one cluster and 11 ms on the next, where the idle round trip was 3 ms and not 1.9.

## The count

Packets a second at the leader, in and out together, at 80,000 requests/s from 300 machines. The code is that of 0.2.0.

| | 300 agents | 900 agents |
|---|---|---|
| Writes and their replies | 16,200 | 15,800 |
| Reads and their answers | 2,400 | 3,000 |
| Recalls and their answers | 1,100 | 2,100 |
| Heartbeats and their replies | 3,300 | 9,800 |
| Pings and their replies | 600 | 1,800 |
| Bare TCP acknowledgements and keepalive probes, with agents | 4,600 | 10,000 |
| Raft | 13,300 | 9,100 |
| Bare acknowledgements, with followers | 3,800 | 2,800 |

A write took 3.5 ms at the median with 300 agents. Of that, 1.8 was between agent and leader, and 1.5 from the log to the commit, which
includes a follower's sync of 0.25. The recalls, the wait for an entry, applying and sending the reply came to 0.1. So there was nothing
to gain inside the servers.

## What the slowest saves had in common

We expected the header lock, or a slow machine. Of the slowest 48 saves only 5 took that lock, and no machine had more than two.
But 32 ended in the same second. A serial save lasts long enough to meet any pause, and there was one each second: a change to the
dictionary sent a recall to every agent in one turn. The last answers came after 15 to 30 ms with 300 agents and 40 ms with 900, and all
other packets waited behind them.

Reading the code then showed two more crowds. After a failover every client pinged at once, and went on doing so each second. And the
kernel probed idle connections with one period for all. Both now have a random offset. Neither was measured by itself.

## The options

Runs one after another told us nothing, since the hosts changed more than the settings did. So a scratch switch turned through the
settings every 2.5 s of one run, four times over. This had 900 agents on 300 machines, at a busy hour.

| | Write p50, p99 ms | Read p99 | Save p99 |
|---|---|---|---|
| As in 0.2.0, but for those offsets | 18.1, 71 | 68 | 881 |
| All three changes below, with recalls 125 µs apart (0049d41) | 11.5, 38 | 28 | 585 |
| Without the change to heartbeats | 15.7, 57 | 48 | 658 |
| Recalls all at once | 11.5, 42 | 37 | 545 |
| **Recalls 250 µs apart** (c5e8a55) | 10.4, 25 | 19 | 438 |
| No gap between entries | 10.4, 30 | 23 | 466 |
| A gap of 1 ms, not 0.5 | 10.3, 30 | 24 | 471 |

The second and fourth rows each followed one of the two slowest settings, and may have inherited its queue.

- **Heartbeats** were the largest gain. Alone, one costs three packets, since nothing follows its reply to carry the acknowledgement.
  It now leaves early with a client's message, and else waits until about 100 ms of the lease is left. A crowded leader holds the reply
  for up to 10 ms, for the same reason. A longer lease would save more, but every failover would wait it out.
- **Recalls** from more than 64 agents are spaced out. The write pays: 0.24 s to change what a thousand agents hold. So only a crowded leader does it.
- **Entries.** The gap shows no gain above, as commits were slow enough to reach the limit of eight uncommitted entries anyway. It stays because of
  the quick cluster. There a limit of two cut Raft's packets from 17,100 to 6,200, and a write's median stayed at 3.5 ms. We
  took a gap over that limit, which would also slow a few busy clients and distant followers.

The gain is shown only for 900 agents. With 300, we have no fair comparison of waits.
Two runs in a row at the busy hour favoured the old settings (a save's p99 of 319 ms against 436, with a compaction in the latter). And the best
figures from 300 machines are those of 0.2.0 on the quiet cluster, over 22 s: 12, 18 and 172 ms for a view, an open and a save.

We did not make pings wait for company. That would keep a dead client's locks for up to 0.4 s longer.

## What lost

At 800,000 requests/s, in the same way, a write's median was:

| | ms |
|---|---|
| The leader paces its own replies as followers do (0049d41) | 41.7 |
| It doesn't (52983fd) | 40.5 |
| Replies held for up to 12 ms, or 20, not 6 | 44.5, 39.6 |
| Fewer batches from followers, and fewer entries | 39.2 |
| No thread spins | 41.6 |

None is a difference. We also guessed that the slowest views were of charts in the middle of a save, which take several round trips.
Only 1.4% of the views that left the agent took more than one, though they were about 40% of the slowest 2%. Most slow views were one slow trip.

What helped at that load was [where the agents are](spreading.md#a-full-link).
