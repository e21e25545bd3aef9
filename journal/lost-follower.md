# When a follower that carries agents is lost

**Problem.** Losing a follower should stall no call for 100 ms. Once a [crowded leader](spreading.md) had sent agents through it, `tests/rig/stalls.py` showed 0.5 s for a kill and 1.1 s for a freeze.

**Where the time went.** We wrote the story `LostFollower` first: nine agents, each with a lease that another's write depends on. These are its longest calls, over five seeds.

| | Killed, ms | Frozen |
|---|---|---|
| Before | 408 to 491 | 1,212 to 1,223 |
| An agent gives up its old attachment (8f39893) | 12 to 19 | 1,211 to 1,224 |
| The leader calls agents back (2d2b585); with twice the clients, and 100 seeds | 12 to 21 | 71 to 84 |

After a kill the agents were back in a few milliseconds, and back-offs didn't matter. But their `Detached` had gone to the dead follower, so every write to what they had cached waited out the lease, even their own.
After a freeze an agent waited 0.4 s to send a heartbeat, and 0.8 s for its answer.

## The lease

| Option | |
|---|---|
| End the leases when the relay's connection closes | Unsafe. The agent may not have heard, and still answers reads. |
| Shorter leases behind a follower | A lease of 80 ms needs six times the renewals. Not built. |
| A new message that names the old link | A follower of 0.4.0 hangs up on a type that it doesn't know. Not built. |
| **Random epochs, and the old `Detached` behind the next `Attach`** | Chosen. It shares that packet, and every release ignores a `Detached` of another epoch. |

Safety now rests on two agents not drawing the same 63 bits, as it does on Raft's nonces. With an agent that keeps its cache when its connection closes, the simulator finds a stale read by seed 122.
It is blind to equal epochs: with all agents starting at one number, 2,000 seeds showed no stale read.

## The silence

| Option | |
|---|---|
| Agents probe their follower every 30 ms | 13,000 packets a second for 400 agents, at a server that is nearly full. Not built. |
| Agents give up on a call after 60 ms | A lock call may wait for ever, and an idle agent with a lease would stay. Not built. |
| **The leader calls them back on their idle connections** | Chosen. Raft already asks each follower many times in 60 ms, so it adds no steady packet. |

Silence is measured against another follower's answers, and not by the clock, so that a paused leader or a full link accuses nobody. It can't be much under 60 ms: a follower with a slow disk answers after 50.

The danger is a host that merely pauses, since the agents land on a leader that had sent them away. So only 32 are called at once, and then one a millisecond. We tried it with 400 agents, of which 200 to 350 were away,
at 70,000 requests/s on six or eight cores. These are a view's p99 in ms, for runs of 10 s, old and new in turn:

| | Before (8581e77) | After |
|---|---|---|
| No fault | 132, 302, 302 | 101, 124, 285, 327; none was called back |
| A follower pauses for 100 ms each second | 84, 126, 172, 185, 189 | 55, 117, 151, 285, 386; a pause called back 30 to 80 on average |
| A follower freezes for 4 s | 839, 839, 872 | 134, 138, 155 |

The machine was overloaded by other work too, so only the last row shows a difference. The two worst runs with pauses are both the new code's, which may be a real cost. We have no run on separate machines.

## A wrong guess

We expected a killed follower's connections to close at once, as they do in the simulator. On a busy machine its process took 100 to 200 ms to exit, and the agents heard nothing until then. So a real kill is handled as a
silence too. On real processes the median stall went from 301 or 349 to 87 ms for a kill, and from 933 to 81 for a freeze.

The first measurements also showed little, because a follower chosen by chance seldom carried one of the four timed agents. `stalls.py` now waits for one that does.

**A stall that the loss did not cause.** `OneThatIsKilledStallsNoCallFor50ms` failed for 2 of 30 seeds, with stalls of 50 and 71 ms about a second after the kill. The leader had given a receipt, and so let its reply wait up to 60 ms for company. But the keeper's receipt was missing, or named a write ahead, so the caller did await that reply. Such replies now wait 30 ms at most, and 60 seeds pass. That changes nothing at budgets over 6,667 packets a second. Its cost in packets below that was not measured. It would be better if the agent asked for the reply when its receipts fall short.
