# Counting the round trips that are left in a save

## The problem

On 1,000 machines a serial save missed its goal by a tenth, and after a leader's loss the queue for the orders' header kept the p99 high for up to 8.5 s.
I had put both down to the hosts. But every benchmark of a hot lock had run on loopback, where escrow is closed, so nobody had seen the two together.

So I put three servers and 24 agents behind a relay with a round trip of 6 ms. That is long enough to read each wait as a count of trips, even on a busy machine.

| At 8581e77 | Trips, measured | Trips, by design |
|---|---|---|
| A set | 1.2 | 1 |
| An increment, or a lock | 2.3 | 2 |
| The pipelined save's atomic group | **3.3** | 2 |
| One turn at a hot lock, with a get and a set | **3.8** | 2 |

## The hot lock

Escrow and early grants each disabled the other.

- An early grant needed the holder's set to have applied. A set that is answered from escrow is followed by its unlock just before it applies.
- A set got no receipt while its session's lock call was unapplied, as it is just after an early grant.
- An unlock that made an early grant got no receipt either.

So each turn had one shortcut or the other.

| Option | Trips a turn | |
|---|---|---|
| As it was | 3.8 | |
| Keep the unlock at the leader until the set applies | | Not built. It needs a queue of its own, and is no quicker than the next. |
| Grant behind a set that its client knows to be in escrow, and give the heir's receipt when its grant commits | 3.8 | No gain at all. |
| **The same, and a late reply no longer releases a waiter's range** (8cc09a2) | 2.4 | |

The third row was a surprise. Every turn now had its early grant and both receipts, and the get had begun to miss. A client that has its unlock's receipt asks for the lock again before the unlock's
usual reply is due. The leader took that reply for the answer to the new call, and sent the header's range to the back of the queue, from where it was recalled. The fault was as old as escrow,
but had cost only a fifth of the turns.

Three runs in turn, 2.1 ms apart, gave 88, 133 and 138 hand-overs a second before, and 199, 192 and 193 after. On loopback nothing changed.

**The simulator's rule was too narrow.** It failed any write that applied after its lock had passed on, which is now the design. I first excused writes whose *caller* had been answered. Two seeds in 3,000
still failed, where the caller had given up and only its library had the answer. The rule now goes by what the library has confirmed, and adds that such a write must apply, and that the heir must see it.

## The recall

A chart is usually in some other agent's cache, if only its last editor's, so a save began with a recall. The lock, two seconds earlier, says that a write is coming.

| Option | |
|---|---|
| Log the write while the recall travels, and hold its commit | Not built. One dead agent would hold up every write for its lease, and not only those to what it cached. |
| Recall with every exclusive lock | Not built. A program that locks in order to read would empty the others' caches each time. |
| **Recall with the lock, in globals where locks lead to writes** (2cbc754) | The same number of recalls, within a tenth, and none that can be unsafe. |

The pipelined save's median was 11.8, 12.1 and 12.6 ms before, and 10.5 each time after. Its p99 was 15.2, 18.9 and 19.4 before, and 15.7, 16.3 and 16.3 after.
**The serial save did not gain measurably:** its median was 64 to 67 ms before and 65 to 67 after, and its p99 76 to 90 against 78. I had expected 2 ms, which is one bucket of the histogram.

## With 1,000 agents

There were no machines to repeat the runs on. So these are from [the model of the link](idle-agents.md), with 1,000 agents and 80,000 requests/s, old and new in turn, three times.

**At 2.4 ms a round trip, nothing changed.** The serial save's p99 was 94 ms before (two runs; one failed to start) and 96 after, and the pipelined one's 20 to 23 against 20 to 21. A crowd's idle agents have let
their leases lapse, so few saves had been waiting for a recall. And the header's lock is seldom contended when a turn takes 10 ms.

The run whose p99 took 8.5 s to come back had slow hosts, so I tried 10 ms and killed the leader. The queue still took 7 s to drain, where 2.4 trips a turn should have cleared it in two.
A waiter's agent is idle. After half a second in the queue its lease had lapsed, so the value that came with the lock was useless. Its get went to the leader and took a range, which the next holder's set had to recall.
So a queue that grew past half a second moved at little more than half the speed. An agent now keeps its lease while it awaits such a value (bc6baf9).

| 10 ms a round trip | Seconds after the kill until the longest wait stays under 0.55 s | Longest action, s |
|---|---|---|
| 8581e77 | 5, 4 and 3 | 1.6, 1.5 and 1.7 |
| With the hand-over alone, one run on another machine | 7 | 1.9 |
| **And with the lease kept** | 2, 2 and 2 | 1.5, 1.4 and 1.4 |

## What is left, and why

- **A queue's lane.** I had taken every recall for a chart's. With 6 ms trips, four in five of those that saves still waited for were of a lane, which its poller caches while it drains it.
  Not caching it would spare a save half a trip at most, and by my count add 3% to the leader's packets, which are what 1,000 machines run short of. That needs those machines to settle.
- **The two increments** are 2.2 of a serial save's 31 trips. Escrow could take one that no other deposit overlaps, if keepers checked that and the leader read the sum ahead. The order counter is
  incremented 250 times a second and would nearly always overlap. So that is a new kind of receipt for 4%, and I didn't build it. (It was [built later](escrow-for-more.md).)
- **A deposit with both followers,** of which the first counts, would hide one follower's pauses. A new leader would then have to merge two orders. It does nothing with a server down. Not built.
