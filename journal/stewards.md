# Stewards: followers own their agents' ranges

Release 0.10.0 replaced them by [news from any server](news-from-any-server.md).

**Problem.** With 1,000 agents the leader's core thread spent 24% of its time on recalls and 20% on reads and their ranges ([the profile](leader-roofline.md)).
One edit of a dictionary cost it a thousand recalls, and each server that was added made it slower.

## Options

| Design | A cold read costs the leader | A write | Why not |
|---|---|---|---|
| Drafts, as in 0.7.0: a follower reads, and the leader checks and leases | A check and a lease | One recall for each agent | It saves only the bytes. |
| The follower leases each range from the leader, and sublets it | The same, the first time on each server | One recall for each server that holds it | A chart is mostly read on one or two machines, so most cold reads are first ones. |
| Followers learn of writes from the log, and nothing applies until all have recalled | Nothing | Nothing more | One dead agent would stop the whole log for its lease. Escrow answers before the log has arrived. |
| **The leader announces every write to each steward before it logs it** | Nothing | A few bytes to each steward, and a round trip | Chosen. Every write pays that trip, so it is used only under strain. |

The first plan gave each steward a lease of its own, to sublet. That needed its own renewals, its own part in a transfer, and a frozen steward would have stopped all writes for a whole lease.
Instead heartbeats still go to the leader, and the steward borrows each agent's lease as it passes. They cost the leader about 5 messages a second for each agent, in shared packets.

## Why it is safe

A *ward* is an attachment that a steward owns. The leader keeps no ranges for it. It treats the ward as holding every key, and the steward as the one who answers its recalls.

1. **No write is logged until every steward has cleared it.** A steward counts from its first ward's `Attached` until each of its wards has been detached, and has given up or outlived its lease.
   A write that waits at the gate when a steward is appointed is announced again.
2. **A steward clears a write once none of its other wards can use a range that overlaps it.** It runs the leader's own `RangeLeases`. It dates each lease from when the renewal passed on its way down, which is too late and so safe.
3. **From its notice, a write's keys are *unsettled* on the steward,** until the leader says that it has applied or dropped it, and the steward's store had applied as much when the read began.
   No answer of the steward's rests on such a key, and its ranges leave them out. Every other key is the same in both stores. Waiting for the leader matters too: a follower may apply first, and a later read at the leader would go back in time.
4. **Writes that were logged before the appointment have no notice.** So the steward answers nothing until both stores have applied them.
5. **A steward answers a ward only within that ward's lease,** dated from when the heartbeat passed on its way up, which is too early and so safe. It checks after the read. By 1, it has then had notice of every write that was logged,
   unless the ward has left, and then the answer is dropped.
6. **One lane carries bulletins, and all for the wards that touches ranges.** So a range that the leader read for a ward either leaves a write out, or includes it, or arrives before its notice. The steward files it as its own.
   And a write's `Reply`, which patches the writer's ranges, arrives before the write is settled, so no range already has it.

**Points in the log.** A `Reply` or a renewal tells an agent that its ranges are true as of the leader's last input. By 1 and 2, the recalls for all those inputs left the steward before that message reached it.
A steward's own answer is as of the last input that a bulletin named: by 3, no write up to there is missing from it. So transactions and runs are checked as before.

**A change of leader.** Every lease is still the leader's, with the same bound, and by 5 a steward's answers end with it. So the new leader's wait covers them. Before a transfer the leader takes each lease back through the steward, which stops using it.

**Sessions.** A steward's store may not show an expiry yet. So it answers only what a cache may, and marks the answer as cached. The client drops it if its session is in doubt by then.

## Results

Each figure is one run of `bench/leader.py`, 3 s after a warm-up of 8 or 10, with the deferred clinic, 1,000 agents and the generator on one quiet 32-core EPYC virtual machine.

**With three cores for each server** (`--server-cores 3`, 20,000 patients), which stands in for small machines. Under four cores a server has no carriers, so this shows stewards at their best.

| Servers | Offered 1,000,000: thousand requests/s | A view's p99, ms | The leader's core thread |
|---|---|---|---|
| 3, without stewards | 301 | None ended | 0.96 |
| 3, before the last change below | 372 | None ended | 0.98 |
| 5 | 996 | 180 | 0.71 |
| 3, and 2 replicas | 1,008 | 1,275 | 0.69 |

Offered 400,000 with 50 hot edits a second, three servers carried 273,000 with a view's p99 of 6,308 ms, and with stewards 395,000 and 222 ms.

**With all cores shared** (40,000 patients, offered 1.7 million), they lost.

| Thousand requests/s | 3 servers | 5 servers |
|---|---|---|
| Without stewards | 1,257 | 1,255 |
| With | 987 | 867 |
| And with held writes indexed by record | 1,046 | 870 |

The agents and the generator take 15 to 17 cores, and the machine was full already. Stewards add to the sum: each files every write, and codes its agents' requests twice. The followers went from 2 cores to 10, and the leader from 9 to 3.
Each agent that moves also checks its whole cache again, which these short runs include. So the leader makes no steward of a server on its own host. The goal of 2.5 times on one machine is missed, and separate machines [came later](machines-0.8.0.md).

## Wrong guesses

- **That a notice would be nearly free.** Every write now waits at the gate, where each of its spans went into a treap: 20% of the leader's core thread. `WriteIndex` files a record's fields as one entry, and still finds only what is written.
  The treap then took 4% of the leader's samples. To send the entries' bounds in place of the spans would be cheaper still, but would recall what lies between.
- **That 60 ms of silence means a lost follower.** With five overloaded servers the leader called agents back 4,000 times in one run. Under strain it now waits for 250 ms.
- **That Raft would notice a frozen steward in time.** Its silence stops every write, so Raft had only heartbeats to send, and stalls were 113 to 147 ms in the simulator. The leader now logs an empty entry every 8 ms while a steward is late.
- **That a steward 250 ms behind should be dismissed.** With three overloaded servers both were, and the leader had every agent again. Under strain one that still answers may now be a second behind.

## What stays

Drafts are gone. An agent that can't reach the leader is only relayed, and the leader reads for it, so no write waits for a steward at a light load.
The packet budget and its spacing of recalls stay. Strain can't see a machine that runs out of packets, a steward recalls from hundreds of agents too, and only separate machines could show that they are needless.
A slow carrier, which `PacketGauge` can't see, now moves agents by its strain.
