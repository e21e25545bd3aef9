# Escrow for kills, groups, pipelines, increments and locks

## The problem

[Escrow](escrow.md) answered a lone set or unlock in one round trip. Everything else took two: the lock of every open, both increments of a save,
a consumer's kill, the whole of a pipelined or deferred save, and the four lock calls on which a FileMan add blocks. Keepers checked nothing,
and that is sound only for one key at a time, with a reply that depends on nothing.

**A wrong guess first.** I set out to find why even a set took more than a trip. 2 ms apart on one machine it doesn't. It took 2.56 to 2.75 ms, with 1
to 32 sessions, where the bare round trip is about 2.05 and a sync about 0.3. So at most a tenth is left to win there. I can't explain the 2.3 round trips seen on 300
machines, since I had none. That leader was holding packets back, which it no longer does by default, and its tunnels were busy.

## Options

A new leader replays a keeper's deposits, in the keeper's order, after some first part of the old log. A reply that was told must be right in every such outcome.

| Question | Options | Chosen, and why |
|---|---|---|
| What does a keeper do about conflicts? | Refuse, as CURP does. Or keep both, and let the agent compare the keeper's order with the leader's. Or ignore a conflict with a deposit that is already in the keeper's log. | Refuse. Comparing orders needs the leader to remember what has applied, and gains only on a busy counter. The third is wrong: a logged request can still be refused, for a gap or a merge, and its deposit then replays ahead. |
| Does a set conflict with a set? | Yes, as in CURP. Or not, if the earlier changes one key and has no unanswered call before it. | Not. Otherwise the holders of a busy lock, who write one header a trip apart, would have lost what they had. |
| What does the leader do about them? | Give no receipt, as before. Or wait until the earlier input has applied. | Wait. A session's next call arrives just as its last one commits, so "no receipt" would have lost a coin toss on every call that reads what the last one wrote. |
| Where is a sum or a grant worked out? | On a reading thread, with a copy of the lock table on the core thread. Or on the applying thread, between two entries. | The applying thread. It has the lock table, it can see whether the request itself has applied, and it runs the code that will give the real reply. So conditional groups came free. |
| What does a replay do with a lock call that can't be granted? | Queue or fail it, and make locks conflict with unlocks at the keeper. Or skip it. | Skip it, since it was never told. One rule then covers the heir whose timeout it would restart, and a try that would fail on a lock whose unlock was told. An unlock of everything needs no names. |
| How does a session's order survive? | Sort each session's deposits in the replay. Or have the keeper take a call only after the one before. | The keeper. The replay stays a plain list. |
| How is a told fencing number logged? | A new input. Or the one that early grants use. | The same input, now called `Fenced`, with one allocator for both. |

Only the chosen ones were built (41e9205). The others were dropped on paper, for the reasons given.

## What it gained

Three servers and 8 agents on an idle 32-core virtual machine, 2 ms apart through `delay-relay`. The release, 2476b9e, with just the wider benchmark of 1d4d0b9 added, ran in turn with 55e204e,
three times. Each cell gives the range of those three.

**The trip of these runs was 2.7 to 3.15 ms, which is slower than a set.** So the probe overstates the floor, by about a sixth if a sync is 0.3 ms, and every figure in trips is that much too kind.

| p50 of `larch bench writes`, in trips | Before | After | After, 24 sessions |
|---|---|---|---|
| Set | 0.95 to 0.98 | 0.93 to 0.95 | 0.87 to 0.93 |
| Lock | 1.77 | 0.95 to 0.98 | 0.90 to 0.95 |
| Group | 1.77 to 1.81 | 0.95 to 0.98 | 0.87 to 0.95 |
| Increment of what that group wrote | 1.77 to 1.81 | 0.95 to 0.98 | 0.90 to 0.95 |
| Kill | 1.81 | 0.95 to 0.98 | 0.87 to 0.93 |

| Clinic | Save p50, ms: before | After | Save p99, ms: before | After | Trips a call: before | After |
|---|---|---|---|---|---|---|
| Serial, 20,000 requests/s | 64 to 65 | 61 to 63 | 73 | 69 to 73 | 0.96 to 0.98 | 0.94 to 0.95 |
| Serial, 80,000 | 69 | 65 to 67 | 76 to 78 | 73 to 78 | 1.01 to 1.04 | 1.00 to 1.01 |
| Pipelined, 80,000 | 10.0 | 7.5 to 7.7 | 12.6 to 12.8 | 10.2 to 10.7 | 1.18 to 1.21 | 0.89 to 0.90 |
| Mix 41 | 103 to 105 | 80 | 132 to 164 | 99 to 105 | 1.24 to 1.30 | 0.94 to 0.98 |
| Mix 42 | 99 to 103 | 76 to 78 | 122 to 138 | 92 to 94 | 1.18 to 1.21 | 0.95 to 0.98 |
| Mix 43 | 80 to 82 | 71 to 73 | 94 to 115 | 92 to 94 | 1.05 to 1.07 | 0.98 to 0.99 |

An open's median fell from 1.73 to 1.81 trips to between 1.05 and 1.09. I had not run those three mixes before. Their gain is not all escrow's: the later build also counts covered
locks in the client, and caches records at any depth.

**The plain serial save hardly gained, and its p99 at the peak did not.** 21 of its 23 calls were in escrow already. It is now 23 calls of 2.7 ms, and only making fewer of them wait,
as [deferred writes](deferred-writes.md) do, can shorten it.

## The pipe

A leader keeps at most eight entries uncommitted, and gathers inputs meanwhile. A receipt needs only the leader's own sync, but its entry could be waiting for a commit after all.

| The next entry is also proposed while escrow is open | 2 ms, 32 sessions: a set's p99 in ms | 20 ms, serial clinic: a save's p50 and p99 in trips | Entries in 5 s there |
|---|---|---|---|
| Never | 3.4 to 3.9 | 28.2 to 29.0; 47 to 54 | 2,050 to 2,090 |
| **When the leader's disk is idle** (3718734) | 3.6 to 4.6 | 25.3 to 27.4; 37 to 41 | 3,240 to 3,980 |
| Always | 3.0 to 3.3 | Not run | One for each request |

At 2 ms neither changed the clinic. The second can cost no more entries than the disk makes syncs, and the third has no bound. The runs at 20 ms were on a busy machine.

## What it costs in packets

Each request that now has a receipt makes the leader send one more packet, and brings it none. A pipeline shares that packet. At light load the leader also tells its keepers of each commit, which
is one more packet each way; otherwise two sessions that take turns at a quiet counter would be refused for up to a heartbeat. And the pipe's rule makes more, smaller entries.

These count all the leader's TCP segments with data, for each save of the clinic at 20,000 requests/s, 6 ms apart, with no packet budget. The machine was busy, and how much shares a packet varied with that.

| | In: 2476b9e | Now | Out: 2476b9e | Now |
|---|---|---|---|---|
| Serial | 32, 28, 36 | 27, 42, 46 | 51, 47, 58 | 47, 66, 75 |
| Pipelined | 16, 16, 17 | 17, 19, 19 | 19, 20, 20 | 25, 28, 27 |

## What the simulator found

It found no fault in the rules, in 30,000 seeds, and that says less than it seems to. With keepers that ignore conflicts planted, the first failure came at seed 3,422: sessions seldom conflicted in the
moment between a cut and the election. With an ambush that makes every session call at once, while some agents reach only the keepers (8326434), it came at seed 587. So scripted stories guard
that rule, the skipped lock and the agent's order. The three planted bugs of the leader's side fall within 15 seeds.

It found two faults in its own checker. It ordered recovered requests by the leader's receipts, though one that a keeper refused was never told. And it checked a write that failed before the deferred writes ahead of it.

One old story showed a real effect: a group with a large reply was answered before that reply counted against its budget. Such a reply now waits for its commit.

**It did find a fault in the rules later,** in 2 of a further 100,000 seeds. Two shared locks don't conflict, so the leader gave its receipt past another session's unapplied shared call. If that call then began to wait and the leader was lost,
the replay skipped the told lock, as it skips any that overlaps a wait. A third session could then take the name exclusively. The receipt now waits for such a call (9ff3255). Several hundred thousand earlier seeds had passed, so each check should use fresh ones.

## What is left

- **A busy counter.** At 80,000 requests/s the p99 of an increment is still 1.9 trips. A keeper could park a conflicting deposit until the one ahead applies, but by then the usual reply is nearly there.
- **`set_piece`, `set_extract`, and a batch that takes locks** wait for their commit. A few bytes of the first two can write a megabyte, and a replay may refuse nothing.
- **A long wait for a whole global** sends every lock below it the slow way, since a replayed unlock could grant that wait first.
- **A thin link** carries each request twice. The leader's copy now leaves first, so that the usual reply need not wait for the other. I did not measure that.
