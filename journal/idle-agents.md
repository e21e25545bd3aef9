# Making a leader's packets independent of idle agents

**Problem.** On 1,000 machines 0.4.0 missed the save's goal, and a failover stalled for 7 s. The leader's link is [limited by packets](slow-hosts.md#what-a-link-is-limited-by),
and carried about 40,000 a second for 11,000 calls. Each try on 1,000 machines costs 200 core-hours, and 992 agents on 62 machines [showed nothing](heartbeat-storm.md).

**How we knew.** We built the link on one machine: each server in a network namespace, behind a TUN device whose packets share one queue, both ways, at 22 µs each,
with 0.85 ms of delay. With 1,000 agents at the peak it counted 42,000 packets a second at the leader, as the real machines had, and a killed leader's successor stayed
saturated for 7 s. One run took a minute. We should have built it two releases earlier.

## The steps

One run of 4 to 8 s each, on a machine with other work. Packets are in thousands a second, both ways.

| | Agents' data | Their bare acknowledgements | Raft | All | Save p50, p99 ms |
|---|---|---|---|---|---|
| 0.4.0 (3f29f5c) | 27.7 | 7.7 | 6.8 | 42.2 | |
| Idle agents let their leases lapse, and pings wait (6b88612) | 23.5 | 4.4 | 8.0 | 35.9 | 66, 124 |
| Unawaited replies wait for two commits (735ce68) | 21.4 | 3.6 | 8.0 | 33.0 | 66, 99 |
| Followers take turns (f9e2a5f) | 22.4 | 3.5 | 2.1 | 27.9 | 57, 78 |
| Acknowledgements wait after a pause (cfc2c99; at 32 µs a packet) | 21.7 | 2.8 | 2.0 | 26.5 | |

**Leases.** With six terminals an agent is idle nine tenths of the time, yet it renewed a 500 ms lease throughout, and every change to the dictionary recalled from all thousand.

| Option | Why not |
|---|---|
| A longer lease | Every failover waits it out. |
| Heartbeats through the idle follower, in batches | Renewals would need fencing against recalls on another stream, and locks would depend on a second path. Not built. |
| **Renew only along with a call** | Chosen. Most actions begin with a miss or a lock, so the renewal is free, and a lapsed agent needs no recall until then. |

It costs a round trip to an action that would have been all hits, so only a crowded leader asks for it. Recalls were already ordered ahead of renewals; nothing about safety changed.

**Pings.** We had [refused to delay them](leader-packets.md#the-options), since a dead client would keep its locks longer. The agent sees that client's socket close, and drops the ping.
Only a frozen client gains the half second. It also bounds the pings of a machine with many client processes, which our benchmark, with one, never showed.

**Replies.** A final reply waited 2 ms for the next receipt. Once the link queued, it missed it, and cost two more packets: 20,000 left for 12,000 that came. So the
link did least when it was fullest. The wait now grows with the commit.

**Raft.** The gap between entries also delayed the leader's own sync, on which receipts wait. Pacing the messages instead gave both fewer packets and quicker sets,
for 0.3 ms more on an increment. On 300 noisy machines we could see the packets (22,500 against 26,100, leases included) but no difference in waits.
The first version let the first follower take every turn if polls were late; a test now covers that.

## The failover

Before there was a leader, the next one's link was already full, at 33,000 to 44,000 a second. Agents kept trying followers that still named the dead leader, and each step of the election
sent a directory to every agent. Both now wait 500 ms (c966094).

| After `kill -9` of the leader | Longest request | Longest save | p99 back after |
|---|---|---|---|
| 404e05b, which stalled on 1,000 machines | 0.88 s | 3.0 s | Over 8 s |
| 0.4.0 | 0.85 s | 3.0 s | 7 s |
| c966094 | 0.62 s | 1.3 s | 1.4 s |

So holding heartbeats, 0.4.0's untested cure, was not enough. This link never stopped as the real one did, so the exact cause of that stop is still an inference.
On 1,000 machines the new code (fa9e3e1) stalled a request for 0.78 s, and the p99 was back in 3 s.

**A bug on the way.** Choosing a way to the leader also moved on to the next follower. One more look per refusal made that two steps, so with two followers an agent would
have retried the same one for ever. We found it by reading; no test had.
