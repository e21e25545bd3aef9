# What limits the leader once its networking has moved

[Carriers](carriers.md) raised the most requests a second with 1,000 agents by about half. The goal was 2.5 times. Two things stop it.

**The machine.** At 1.3 million requests/s the agents take 12 cores, the generator 5, the carriers 5 and the readers 2.5, spinning included. That is 28 of 32 with the rest.
The generator wastes about half of its time, as each of its threads polls all its clients in every turn.

**The core thread** is 0.86 to 0.89 busy there. Its profile, with 300 agents on a crowded machine, is flat and mostly cache misses:

| Part | Share | Floor |
|---|---|---|
| Finding, starting and ending recalls; holding writes meanwhile | 24% | One recall for each server, once replicas own their agents |
| Admitting and answering reads, and leasing their ranges | 20% | None on the leader, then |
| Logging a request: its spans, the write window, the entry | 16% | About 0.5 µs a write, by estimate |
| Handing messages to carriers, and waking those | 7% | |

Small changes won't halve that. [Stewards](stewards.md) remove the first two rows. Behind the core thread, the applier takes 1.9 µs for a set and the store's writer 1.55,
so durable writes would stop near 520,000 a second. With kills among them the writer takes 3.6 µs a request, and is the limit already.

## Escrow at saturation

0.7.0 opened escrow when commits took much longer than the leader's sync. At saturation they do, because they queue, and deferred saves stay below its limit of 20,000 requests a second.
Escrow then raised the core thread's cost for a request by 55%. In three overloaded runs of 0.7.0 where it gave about 100,000 receipts or more, the clinic carried 542,000 to 656,000 requests/s. In three with 40,000 or none, it carried 789,000 to 866,000.

| Signal | Why not |
|---|---|
| A lower count of requests | Right for one machine only |
| Whether the carriers have left the core thread | By estimate they leave at Larkfield's peak, where escrow still saves a round trip |
| Whether other threads crowd the core | Would close escrow on any busy host |
| **The share of its time that the busiest of the core thread and the carriers works** | Chosen. It opens under 0.5 and closes over 0.8, so escrow's own cost can't make it flap. |

In the same six runs it now gave at most 10,000 receipts. It still takes 0.6 s to close, so a sudden flood meets it open.

## Smaller changes

None was timed by itself, as each is below the noise of a run. The shares are of that thread's samples in `perf`, in single runs.

| Change | Before | After |
|---|---|---|
| A leased span is kept once, its holder is found by a hash, and an insert doesn't revisit siblings | `RangeLeases::grant` 7.4%, `drop` 3.7% | 4.1%, 2.3% |
| Answers move to the carriers, and are not copied | Queueing 4.2% | 3.0% |
| A request's keys are checked for escrow only while that is open | 3% | Gone |
| The applier's changes move to the store's writer, and its replies have room reserved | The copy 7% of the applier, the growth up to 6% | Not measured |
| The lease index is a flat table, and an erase refreshes only what it must | `recall_others` 4.4% in itself | Not measured |

**Not done.** A recall can't be coded once for many agents, as its tag and its ranges' ids are each agent's own; the carriers code it now.
Held writes stay in one treap: in an index by subtree, a range that crosses subtrees would visit them all.

## Two stalls

`bench/stalls/run_stalls.py` on a crowded 32-core machine.

| | 0.7.0 | Now |
|---|---|---|
| A bystander's p99 beside 16 writers of 1 MiB, ms: on another agent | 947, 43 | 33, 26, 31 |
| On theirs | 49, 39 | 28, 37, 29 |
| The writers' MiB a second | 23 to 107 | 125 to 147 |

We could not reproduce an earlier finding of 160 to 240 ms for 0.7.0. `larch locks` lists a million locks in 3.2 s, and a bystander waits at most 18 ms. That came with [the lock table](lock-table.md).

## Figures

`bench/leader.py` loads three servers through many agents on one machine, and shows what each kind of thread costs. These are from two or three runs on a quiet 32-core EPYC virtual machine.

| Agents | Case | Result |
|---|---|---|
| 1,000 | `clinic --defer-writes --patients 40000 --think 0.1 --threads 8 --rate 8e5` | A view's p99 is 37 to 40 ms |
| 1,000 | The same, offered over 2 million | 1.2 to 1.3 million requests/s |
| 8 | `set --sessions 4096` | 358,000 to 389,000 durable writes/s |

`build/net_bench` echoes messages, of 64 bytes unless stated, between two threads over loopback, for 3 seconds a case. These figures
are from single runs on a 32-core virtual machine that was busy with other work.

| Case | Unix socket | Rings | TLS |
|---|---|---|---|
| Round trip, median, threads sleeping between messages | 16 µs | 16 µs | 28 µs |
| The same, spinning for up to 50 µs | 8 µs | 4 µs | 24 µs |
| Messages a second, 1,024 in flight | 3.3 million | 3.0 million | 1.6 million |
| Messages of 1 MiB a second, 8 in flight, sleeping | 900 | 872 | 344 |
| The same, spinning | 803 | 1,238 | 336 |
| 1,000 handshakes at once | | | 0.9 s |
| Round trip on another connection meanwhile | | | p99 0.15 ms, longest 10 ms |
