# Escrow: taking a round trip out of a serial write

## The problem

A serial save is 23 writes, one after another, and each cost two round trips and a sync. On 300 machines its median was 52 idle round trips and
its p99 115, against a goal of 100. Side by side it was only 1.2 times as quick as ZooKeeper's, where views and opens were 85 to 131 times. Tuning
couldn't change the count of trips, and the count was nearly the whole wait.

## Options

Promise 1 puts a write on two machines' disks, so one round trip is the floor.

| Option | Round trips for a set | Why not |
|---|---|---|
| Answer before it is safe, as ECP does | 0 | Breaks promise 1. |
| A follower answers its own agents as soon as it has synced the entry | 2 | Agent to follower to leader and back is no shorter. It helps only agents that are already relayed. |
| The follower answers the agent directly | 1.5 | A quarter less wait for about 60% more packets, and nothing with five servers. |
| The agent sends to the leader and a follower at once (CURP) | 1 | Chosen. |

The first three were reckoned on paper and not built.

## What it gained

300 agents on 75 machines at 80,000 requests/s, with an idle round trip of 1.0 ms, at 1dda2cc. One run, switching escrow on and off every 5 s, so that both saw the same hosts.

| | Save p50, p99: off | On | Leader's packets/s in | Keeper's, off and on |
|---|---|---|---|---|
| Three servers | 45, 62 ms | 34, 48 ms | 16,700 either way | 2,300 and 8,000 |
| One down | 47, 67 ms | 36, 54 ms | 15,000 | 9,700 on |

Four requests in five got a receipt, and ten reads a second waited behind one. We had expected 52 round trips to become 33. The saving is a
round trip between *servers*, which were nearer to each other than to the clients, so it was a quarter and not a third.

## On a short network it loses

Commit b3ad710 opens it always. Against the switch, which stays closed on loopback; three runs each, in turn, on a quiet machine:

| | Closed | Open |
|---|---|---|
| Lone set, pinned as in the comparison: p50 µs | 385 to 434 | 303 to 393 |
| Lone set, under `larch up` | 369 to 393 | 360 to 401 |
| 4 sessions | 385 to 401 | 451 to 557 |
| 16 sessions | 475 to 500 | 500 to 557 |
| Hand-overs/s of a hot lock | 1,694 to 1,731 | 1,534 to 1,679 |
| Save at 80,000 requests/s: p50 ms | 13.4 to 14.4 | 14.4 to 14.7 |

A keeper syncs twice for each write, once for the deposit and once for the entry, and the next deposit finds its disk busy. Forcing it open would
have improved one headline figure and made everything beside it worse. So the leader compares its commits with its own syncs.

## Where we left CURP

- **Keepers check nothing.** CURP's witnesses refuse a write that conflicts with one they hold. Ours keep an order instead, and there is one set of keepers, so
  any one list is a valid order. That is only enough for single keys, one at a time for each session. A deposit that the leader never saw can be replayed just
  ahead of an answered write to the same key, so it must have no other visible effect. A `kill` has, and so has a write with unanswered ones before it. Both stay on the slow path.
- **Caches.** The leader recalls before it logs, but a deposit that it never saw was recalled by nobody. We considered logging recovered writes as inert and releasing them later.
  That needs rules for every read, lock call and expiry in between. Holding the whole commit until the old cache leases end is three lines. It makes reads wait about 200 ms longer after a failover,
  though no longer than writes already did.
- **Reads.** The first design held back only reads that overlap an answered write. That is not linearizable. With an increment logged before an answered set, one read can miss the increment after the set was
  answered, while a page that began earlier sees the increment without the set. So a read waits if it overlaps any unapplied write while a receipt is outstanding.

## What else it needed

- A receipt is a promise, so the witness covers deposits. Without that, an old disk with the same last entry passes for a good one.
- A keeper that restarts may have lost a deposit whose request reaches the leader later. So any restart ends the escrow, and the next has a new id.
- When the old leader is the only holder among the voters, its log must not lose the write before it gains an entry of the new term. The real log cuts and appends in one frame.
  The simulator's had two steps, and now has one.
- Release 0.3.0 would take a frame with deposits for damage, and set the folder aside. So the folder's format moves on first.
- The simulator's checker assumed that every answer follows its commit. It now checks answers in order as the log catches up, and also checks that each answered unlock applies.

Three of the four planted bugs fall within 300 seeds. Committing recovered writes at once fell to one seed in 20,000, even with a fault made for it, so a scripted story guards that.

## The wait after an election

Holding every request made the wait for old cache leases matter more. It ran 300 ms from the election, though those leases end 550 ms after the old leader was last heard. The election's jitter and
its margin over the lease were being waited twice. Each vote now says how long ago its leases ended. In the simulator, writes resume 530 to 590 ms after a crash, where the old rule gave 610 to 760 by its constants.

## When it opens in 0.8.0, and why

| Condition | Why |
|---|---|
| Most commits take at least 1.5 times the leader's own sync of that entry, and 150 µs more. | On a very short network, a keeper's extra syncs cost more than is saved. |
| There are under 20,000 suitable requests a second. One that is pipelined counts as an eighth. | Each costs a keeper two packets. |
| The leader's strain is under 0.5, or under 0.8 to stay open; or there are under 2,000 such requests a second. | Escrow costs its core thread half as much again. |
| Under a packet budget, fewer than half the agents go through followers. | Beyond that the followers have no packets to spare. |
| No request that was deposited has waited as heavy, or for a scout to come free, in the last second. | A new leader would apply them all in one entry. |
| No change of members is under way. | The keepers must be a quorum of the members that will vote. |

The keepers are the followers that have lately synced entries soonest, but never an arbiter, and one is at another site if the voters span two. The leader closes the escrow when a keeper restarts, falls
1 MiB behind or is silent for 300 ms. After 2 s it also does so if a keeper takes 1.5 times as long as another follower and 1 ms
more. It opens the next escrow once all that the last one covered has committed. Meanwhile requests take two round trips.

In the metrics, `larch_receipts_total` on the leader counts the requests that it vouched for, and
`larch_deposits_refused_total` on a keeper counts those that it turned down.

## What it costs in packets

For each request that it answers, escrow adds one packet from the leader, which is the receipt, and one to and one from each keeper.
At light load, telling the keepers of a commit costs the leader one more packet each way. While escrow is open the leader also starts
an entry whenever its disk is idle, so it makes more and smaller ones. Under a packet budget, the usual reply then shares a packet with
the next message to that agent, and waits up to 10 ms for one at a budget of 20,000. It leaves at once if a keeper may have refused the request, which the leader infers
from a conflicting call of another session within the last two commits. A pipeline shares all these packets.
