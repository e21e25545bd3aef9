# When a server's host starves it

The hand-over on steal that this entry describes was [later cut](cutting-mechanisms.md).

**Problem.** With the leader's packets [cut by a third](idle-agents.md), 1,000 machines still missed the save's goal, by far more than before: p99s of 822, 319 and 5,235 ms in three runs.

**How we knew.** We sampled each server's steal every second. The p99 of each 2 or 3 s followed the leader's, and little else:

| The leader's steal, % of a core | p99 of actions, ms |
|---|---|
| Under 15, with few or no agents on followers | 115 to 206 |
| 30 to 70 | 180 to 460 |
| 80 to 240 | 310 to 1,000 |
| 120 to 330, for half a minute | 2,300 to 8,500, as the header lock queued |

In the worst run one follower lost under 25% throughout that time. The leader kept the lead for almost a minute, until it lost four cores and missed an election timeout.

**Wrong guess.** That our spinning threads drew the steal. On 300 machines, switching spinning off every 4 s cut the leader's CPU from 56% to 36% and its steal from 34% to 25%,
and made a save's median 19 ms worse. Machines whose server was not even running lost up to three cores.

## What Larch did wrong

It took the pauses for a full link, and sent 790 agents through followers. That adds a round trip, and every request still passes the paused leader.
A full link's queue never empties, and a paused machine's does. So the sign is now the *quickest* commit of each 200 ms and not the mean, and it must be 6 ms late and not 2 (2724ca4; its parent has the old rule).

That commit also counted the loop's lag only while nine tenths of its time went to turns with four packets or more. It was wrong: an overloaded leader on two cores then kept its agents,
and the rig's test of a crowd failed four times in four. Without that condition it passed six times in six. So a badly starved leader still sends agents away, until it hands over.

Relaying at that load had also saved nothing: 172 agents took 4,500 packets a second off the leader, and their batches, 250 µs apart, put 6,000 back. With a link too slow for the peak
(40 µs a packet, on one machine), spacing batches by a quarter of a commit took a save's p99 from 10.7 s to 0.42 s, in one run each (661ccb1).

## Options for the lead

| | |
|---|---|
| Leave it to the operator | The bursts last 20 to 60 s. |
| Hand over on slow commits | They don't say whose fault it is, and the lead could go to a worse machine. |
| **Hand over on steal, to a follower with far less** | Chosen (e17f244). Each server knows its own, and the status call carries it to the leader. |
| Follow the calmest machine closely | A handover with 1,000 agents stalled saves for up to 1 s. More than one in 100 s sets the p99 by itself. |

So the threshold is high. It cuts off the worst, and can't bring a host that steals 40% within the goal.

The first rule was a mean of 75% over 2 s. In the fault rig it moved the lead between servers on one machine: the leader saw a short burst a sample before its follower did.
It now needs 50% in ten samples of twelve, and compares that with the follower's mean. A follower still looks calm for its first 3 s; that is not fixed.

A keeper is cheap to change: each writer pays one more round trip. So keepers do follow the quickest follower, by the time that entries take to reach its disk (df83307).

**What came of it.** On a second thousand machines (661ccb1) the lead moved three times, in 0.14 to 0.27 s, all outside the measured runs. The serial save took 112 round trips, against 133 for 0.4.0
and a goal of 100. But the hosts were slower, so in milliseconds it was worse: 336 against 277. We have no run of old and new on the same machines. An echo to the leader, which shares no code with Larch, had a
p99 of 17 ms with its tunnel 57% busy. So what is left is that tunnel, and 8,200 of its packets each way are the calls themselves. Fewer would need a write that doesn't visit the leader.

## At ten times the peak

Settings turned every 4 to 6 s within one run on 300 machines, two or three times over. These are a view's p50 and p99, and a save's p50, in ms.

| Followers hold replies for | 800,000 requests/s | 1,300,000 |
|---|---|---|
| 6 ms (0.4.0) | 13, 34; 568 | 25, 74; 1,094 |
| 14 or 16 ms | 7.6, 25; 379 | 22, 61; 1,037 |
| 24 ms | 5.8, 20; 424 | 21, 69; 953 |

Earlier we had seen [no gain](leader-packets.md#what-lost) from this, but had looked only at writes. A wait in the follower replaces one in the link, and reads don't share it.
A fixed 20 ms would ruin a quick network, so it is four commits. In the last two rows the leader paced its own replies too, and batches were 1 ms apart; neither showed a gain by itself.

At 1,300,000 the leader's lag had sent away all but six agents, and its link idled. With a fixed share of 32, 22 and 8%, a view's p99 at 1,200,000 was 55, 68 and 127 ms. It now keeps a fifth.

One run before these was spoilt: we had killed clients in the middle of saves, and the benchmark dropped a session at each half-saved chart. With sessions expiring that often, the leader
turned down nine drafts in ten, since any read waits for an unapplied expiry. That is safe, and we left it.
