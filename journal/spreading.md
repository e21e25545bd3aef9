# When to send agents to followers, and how many

[Followers can carry agents](leader-overload.md). The first rule moved them above 40,000 packets a second, and then moved nearly
all. It failed at both ends. Every figure here is from a single run.

## A thousand agents: the loop fills first

**Problem.** With 1,000 agents and 60,000 sessions on one machine at 80,000 requests/s, a view took 33 ms at the median. The leader
stayed under its threshold, yet its loop was full: `perf` showed 35% of it in `send`, which there wakes an agent each time.
In one run an entry committed in 8 ms while a set took 310, so the queue was in front of the sockets.

| Signal | Why not |
|---|---|
| A lower threshold | It would fit one kind of machine, and cost every other a round trip |
| The thread's CPU | It spins, so it shows 100% at a tenth of the load |
| The length of a turn | An idle loop has long turns too |
| **The length of turns that find four packets or more** | Chosen. It needs no clock but the `now` that the logic is given |

The count of packets stays as a second signal. On separate machines the link fills while the loop has time to spare.

The other cure is to make the sends cheaper. We built both on one binary: three more threads shared the writes of a turn, while the
loop waited. These are runs of 7 s on 32 cores, with other work on about ten of them:

| | View p50 | View p99 | Save p99 | Agents on followers |
|---|---|---|---|---|
| Neither | 22 ms | 151 ms | 6,174 ms | 0 |
| Threads | 9.4 ms | 59 ms | 990 ms | 0 |
| Spreading by lag (98dafea) | 3.3 ms | 19 ms | 210 ms | 730 |
| Both | 2.8 ms | 14 ms | 111 ms | 558 |

So both stay. Those threads have no commit, as 6ea0ebb had meanwhile done the same without making the loop wait.

**What went wrong.** Agents were called back only after ten seconds without one lagging period. At half the peak, 70 of 305 stayed
away for good, at a round trip each. The test is now an average over about two seconds (a87aa1d).

**A wrong guess.** A third to a half of followers' drafts were turned down, and we blamed the 50 ms that a follower might lag. With
500 ms allowed it was still 35%, about 1,000 a second with 1,000 agents. One definition changes each second, and every agent fetched
it again 5 ms after the recall, before the write had applied. Such a fetch now waits for the agent's next packet (5afb5ae), and 5%
are turned down.

## Ten times the peak: the followers fill first

**Problem.** At 800,000 requests/s in the serial style, a view's p99 was over the goal of 50 ms. These are runs of 8 s on three
8-core servers, with 297 agents on 33 machines. "Link" is the busiest thread of the tunnel that carries a machine's packets.

| The leader keeps | Agents on the leader | Link: leader, followers | Set p50 | View p50 | View p99 |
|---|---|---|---|---|---|
| Next to none (the rule of a87aa1d) | 5 | 24%; 75, 77% | 26.7 ms | 18.4 ms | 63 ms |
| 0.6 of a follower's share (c2643fe) | 56 | 51%; 64, 78% | 22.5 ms | 13.9 ms | 46 ms |
| 1.2 of a follower's share | 108 | 59%; 57, 76% | 20.4 ms | 11.5 ms | 46 ms |

We chose an even share (7ae80bf), which needs no constant. The first row is older in other ways too. In it, 24% of the leader's
loop went into checking drafts against recent writes: a table of each subtree's last write (f7aa92f) spared most drafts the scan,
but the rest each passed thousands of writes. Chaining the writes by subtree (c2643fe) took that off the profile.

**Fewer packets.** A follower can hold a reply until the agent's next packet is due (16aeb38). Two pairs of runs, with a scratch switch:

| Longest hold | Set p50 | Save p50 | View p99 |
|---|---|---|---|
| None | 29.9, 22.0 ms | 705, 537 ms | 65, 130 ms |
| 6 ms | 26.7, 20.4 ms | 654, 487 ms | 63, 46 ms |
| 12 ms, one run beside the second pair | 23.6 ms | 570 ms | 130 ms |

We expected it to halve the packets, and it gained under a tenth, probably because replies already leave in groups, one for each
commit. Both figures of 130 ms come from a single slow half second, so we trust only the medians. It stays at 6 ms.

Fewer, larger entries (three uncommitted, not eight) and a longer wait between a follower's batches (0.8 ms) were tried together,
and were worse: a set's p99 went from 59 to 82 ms.

## On a hundred machines

The same 800,000 requests/s from 100 machines gave a view's p99 of 94 ms. The database had taken several hundred thousand more saves by
then, so popular charts were larger, and the servers' hosts seemed busier: a set at the ordinary peak had gone from 3.3 to 5.8 ms. The leader
turned down 36% of drafts, and 45% with five servers.

| Cause | How we knew | Fix |
|---|---|---|
| A slow follower applied about a second late, beyond the 500 ms allowed | It made 1,800 drafts a second and sent no range | Allow 3 s (01caa0a). The check no longer costs more for a longer lag. |
| Every read waited, and every draft was turned down, while an entry that might end a *lock wait* was unapplied | With the first fix alone, still 35%. Twelve opens a second gave up, and an entry took 25 ms | Only a session's expiry matters to a read (40e26f6) |

After both, on 160 machines and a freshly loaded database, 7 to 12% of drafts were turned down, and five servers gave a view's p99 of 27 ms against 55.
The fresh database flatters that comparison.

## A full link

At the ordinary peak the leader's link was the limit, and neither signal saw it. Two things were tried on 160 machines, for 10 s each, and lost:

| Try | Set p50 | Save p99 |
|---|---|---|
| 320 agents: three uncommitted entries and not eight, which cut Raft's entries from 3,000 to 1,150 a second | 6.8 against 5.0 ms | 248 against 180 ms |
| 1,000 agents: a threshold of 20,000 packets and not 40,000 | 8.4 against 7.3 ms | 419 against 352 ms |

The second proves little. By chance the usual threshold had more agents on followers, 481 against 279. And we later learned that
[runs in a row can't be compared](leader-packets.md#the-options) on these hosts.

So a scratch switch fixed the leader's share of 297 agents, and changed it every 7 or 8 s, three times over. They were on 33 machines, and the leader was the slowest server.

| The leader keeps | 80,000 requests/s: write p50, read p99 ms | 800,000 |
|---|---|---|
| All | 5.9, 13.6 | |
| 60% | 5.1, 10.1 | |
| 45% | | 95, 377 |
| 33% | 5.1, 8.4 | 54, 71 |
| 20% | | 41, 50 |
| 5% | | 30, 40 |

**Two wrong beliefs.** We had thought that a follower's extra round trip could never pay at the ordinary peak. Here it did, while commits took
2.7 ms against a least of 1.3. And an even share is too much for a leader that also carries the log.

So we had the leader time its commits. If they took twice their least, it sent agents away, until it had a fifth of the packets with two
followers, or half with one (68ea754). Its loop's lag can still take it lower. A slow disk looks the same as a full link, and then costs those
agents a round trip for nothing. With a thousand machines 815 agents had moved 6 s into the first run, and they stayed.

**That was too eager.** On 300 machines a busy host's jitter was enough to set it off, and the rule of the next section then put nearly all those agents
on one follower. They paid a round trip for nothing. The leader now waits for three times the least, and bears more difference between followers (7182c2f).

| Five minutes at the peak | Agents on followers | Write p50 | View, open, save p99 ms | Idle round trip |
|---|---|---|---|---|
| Twice the least (ed081cf) | 237 | 8.7 ms | 18, 26, 403 | 2.7 ms |
| Three times | 0 | 5.4 ms | 13, 17, 277 | 2.4 ms |

The runs were 19 minutes apart and had different leaders, so not all of that is the rule's. We had fitted the first threshold to one slow leader and 33 machines, where it gained
0.8 ms; being wrong cost four times that. The thousand machines, and the capped link below, were not run again.

## A slow follower

With most agents on two followers, one acknowledged entries in 10.4 ms and the other in 5.0, and a view's p99 was 62 ms. The leader now moves
agents from a follower that trails to the one that is furthest ahead (9c82f24).

| View p99, ms | Without | With |
|---|---|---|
| 800,000 requests/s, the machines as they came; two pairs of runs | 44, 62 | 52, 61 |
| 600,000, one follower's link capped at 250 Mbit/s | 772 | 50 |

The first row shows no gain, though the followers did come closer: from 1.3 and 1.6 times apart to 1.2 and 1.3. We kept it for the second.

## A passing fault

After a clinic's short cut-off the p99 had once stayed high, and we suspected that agents had been left on followers. Two more cut-offs, on quicker hosts, moved
nobody. But any two seconds of slow commits did. We added 3 ms to the servers' packets for that long, with 304 agents on 38 machines, once for each rule:

| Calling back | Most agents away | All back after | Save p50 before, and 6 s after |
|---|---|---|---|
| After 5 s with room to spare, 2% at a time (ab17c2a) | 209 | 29 s | 56, 70 ms |
| First after 1 s without a sign, 15% at a time | Over 140 | 2 s | 54, 57 ms |

The leader can't tell a passing fault from a load that the move has cured, except by trying. So it tries once, and goes back to the old rule if a sign
returns within 10 s. A link that is really full pays with one more bad second. Under steady loads of 190,000 and 800,000 requests/s, the number away never fell.

## Whose link is full

A slow commit was taken for a full link at the leader. But a commit also waits for a follower, and agents sent there make it slower still, which keeps them there.
We saw it on 300 machines with one follower whose host was busy: half the agents went to it, and a save's p99 went from 130 ms to 450.

The leader now also times recalls to its direct agents, and takes the smaller of the two queues (e1f56bb). One run each, a view's, an open's and a save's p99 in ms:

| | Commits alone | With recalls |
|---|---|---|
| 800,000 requests/s on 300 machines, the leader's host busy: view | 55, 46 | 71, 58 |
| The same, a follower's host slow: view | 38 | 37 |
| The peak on 1,000 machines | 56, 63, 654 | 20, 25, 277 |
| Agents away there; echo from a client, and from a follower, to the leader | 850; 2.0, 4.8 ms | 400; 2.5, 2.2 ms |

After the first two rows we took it out (f150cf4), since at that load agents leave for other reasons too. The third row brought it back (404e05b). Its two runs were five minutes apart,
so some of that gain may be the hosts'. The first row may be a real loss; its leader's stolen time fell from run to run, and so did the waits.
