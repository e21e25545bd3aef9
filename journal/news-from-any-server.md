# A cache is a copy as of one position, from any server

**Problem.** Every write waited for other machines' caches. With eight machines half of the hospital's saves did, and one agent that kept freezing raised everybody else's p99 to 1.4 s.
[Stewards](stewards.md) let followers answer reads, but added up to two round trips to every write, and one that froze stopped all writes. Every change of leader made every range stale.

[docs/internals/news.md](../docs/internals/news.md) has the rules. This entry is about the servers' side.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| What is a subscription tied to? | The attachment, or a connection | A connection. One `Publisher` then runs on every server, and a change of leader is no special case. |
| How does a server know who holds what? | A bitmap of hashes for each agent, or the exact `RangeIndex` | The index, which the leases already had. A bitmap can't forget a range, must be searched for each agent, can't find the records beneath a kill, and takes a piece of a file for the whole file. The bitmap was not built. |
| How is a fill made exact? | Pin the store, replay the writes onto it, or leave out what was written | Leave it out, as leases do. The agent needed nothing new, and a node that is written all the time stays out of caches. |
| What is fresh on the leader? | Wait until the horizon has applied, send the pending spans, or run the position ahead | Run ahead, to the first logged write that touches the agent. It costs a second search for each write. Waiting would add a commit to every view on a busy cluster, and pending spans would make agents revoke and restore copies. |
| And on a follower? | The same, by decoding its uncommitted log | No: it waits for the commit. So the leader is the default, and followers are for load. |
| What raises a floor? | The leader's last input, or its last write | The last write. Pings wait up to 100 ms for an entry, and a follower would have waited with them. |
| Pull or push? | | Both. See below. |

## Each step by itself

In the simulator, with every round trip 2 ms, one M process reads a node after an input. These are means of 20 views, and ranges over three seeds.

| A view, ms | From the leader | From a follower |
|---|---|---|
| Cached, on a quiet cluster | 2.1 to 2.2 | 4.1 to 4.3 |
| Cached, beside 1,000 writes a second to another global | 2.0 to 2.2 | 6.6 to 6.7 |
| Not cached, beside those writes | 2.5 to 2.6 | 6.5 to 6.6 |

So running ahead saves the 2.4 ms that a follower waits for the commit. A server on the agent's own machine should save the first trip and those of later misses, but not that wait.
Whether it beats the leader on a busy cluster was not measured.

| Step | What it gives, in the same simulator |
|---|---|
| Resuming with the ranges | The longest view across a handover took 5 to 11 ms, and no range was fetched again. The goal was 60. |
| That, with [the quicker failover](quick-failover.md) | The longest view across the leader's crash took 281 to 312 ms. |
| Leaving a silent follower | Its freezing cost a view 107 to 111 ms. Writes stayed under 15 ms. |
| Spreading by strain | Not measured: its rule has unit tests, and the moves were only forced. |

Real M ran the hospital's mix at about 470 actions a second, through six agents, on a crowded machine. The leader sent 3.1 messages of news and 60 updates for each action, and 0.54 answers.
With every agent sent to followers it sent none, and its fills fell from 0.64 an action to 0.07. Both runs passed the hospital's check. Their times were noise.

## Wrong guesses

- **That news need only ride on answers.** An idle agent's copy of a file's header was then a second old. A save read it early, and was refused: three waits, where tips had given one. So news is pushed too, within a budget.
- **That the applied writes were complete.** The simulator's first 300 seeds found one wrong range. A large commit that killed a node and then incremented it listed only the kill. That was enough to judge transactions by, but not to replay.
- **That an offer at `Attach` was enough.** A new cluster's agents attach before its format has applied, so none of them followed, and no test would have noticed. Heartbeats' answers now make the offer too.
- **That a position may always run ahead.** It could pass an expiry that had yet to apply, and a server that resumed from there would not have told of it. It now waits while an entry may end a session.
- **That each change of rights can start the wait for unleased reads anew.** An operator's tool that repeated its order every 400 ms never got its yes. Only a real change starts it now.
- **That only stewards needed watching.** Without their bulletins, a starved follower kept its relayed agents for 7 s. The leader now calls those back as soon as it knows of the starving.

## What went, and what stays

Stewards went: 1,074 lines of `src`, and nine planted bugs. So leased clients' misses are all the leader's again. On separate machines that gives up what [stewards gained](stewards.md#results) under a strained leader, which was not measured again. Nor was their peak of 1.5 million requests a second, though every write now also keeps its value for the news.

The packet budget stays. On the test machines, 5 million requests a second had needed it, and one machine can't show that it no longer pays.

The matching of writes to ranges runs on each server's core thread. It was 8% of the leader's in a profile of that mix, so it was not given a thread of its own. Followers take it when the leader is strained.

## Checks

Half of the simulator's seeds have a subscriber that moves among servers at random. It holds every range against the log at each position, and each fresh answer against what had been logged.
Of fifteen planted bugs, random seeds catch eleven, and four have stories: a rebuild, another epoch, and two about rights. That of the epoch forges the subscriber's history, since the simulator doesn't follow a log that loses writes.

That check first asked for every session that ended in the same entry as an expiry, and seed 1357 failed on one that had only closed. News doesn't promise those, so it now leaves out a close that succeeded.
It still tests a doomed session only once that has ended. Whether news can pass a doom that is logged but not applied has not been tried.
