# One transaction, checked by spans

In 0.7.0 an atomic block sent a hash of each answer, and every replica repeated the reads while applying. That capped a block at 4,096 steps. Its cost was unknown until it had run, so the leader had grown scouts' findings,
two-stage cordons and six queues to predict it. A loser had no way to its turn: in a throwaway, a slow M transaction failed its fourth try beside a plain `$INCREMENT`, even under a gate over the whole cluster.

Figures are from `bench/transactions/measure.py`, with 2 ms between all machines. Rates and waits are medians of three runs. [The past figures](past-figures.md#transactions) have the hardware.

## Dating a read

| Option | Verdict |
|---|---|
| One point in the log for the whole transaction | A program that reads, waits for a lock and reads again would always conflict with the last holder. |
| A version for each node | The store keeps none, and absence would need them too. |
| The point at which a range was fetched | A dictionary that has been cached for hours would need hours of history. |
| **A point for each read. A cached one takes the leader's last input as the agent last heard it.** | Recalls come earlier on the same ordered lane, so a range that is still held has missed no write up to there. |

The point rides in `Result`, outside its encoding. So no call of the session changed, and a claim could be one more kind of read.
Answers without a range travel in their session's lane and may pass a recall, so they must not date the agent's cache. They carry a point of their own.

`$DATA(^DPT)` and the child that `$ORDER` finds say only that a subtree is not empty. As plain spans they would conflict with every write to a file, so they are a second list, which only removals touch.

## The window

An ordered map of boundaries, as FoundationDB has, would coarsen gracefully. We estimated 1.5 µs a write for it, on a core thread that spends 5.4, and didn't build it.
Instead writes are appended to chunks, and chained by the hash of each enclosing subtree. A check walks each distinct chain once, and looks each write up among the sorted reads.

| Under a flood of plain sets | Share of the leader's core thread, by `perf` |
|---|---|
| Each write linked as it comes | 9.3% |
| Linked 32 at a time with prefetches, and chunks used again | 3.5% |

A long transaction has three ways past the window's end. Its copies that still hold are dated anew at the commit. A global's chain says for ever that it has been quiet, to within a chunk. And a small one has its proof.
Only a large one that reads a busy global without caching it, for longer than 524,288 writes take, is refused.

## Escrow

A keeper's deposit may be replayed by a leader that has no history, and must then succeed if it was told, and fail if it is stale. The keeper could judge it by its own log, but the winner's log may hold later writes that the keeper never saw.
So the deposit carries the reads and one hash of their answers. That is the old test by value, but only after a failover or past the window, and at most 32 KiB of it is unapplied at once.

The leader need not count a transaction's spans among escrow's conflicts, since the window has covered every earlier write. A keeper must, and joins them into 128 to keep that cheap.

A commit of 50 writes, 1,000 reads and 5 locks first took 5.6 ms, or 1.8 trips. The process asked about each copy once for nearly every read, and six places unpacked the spans to check them.
Mending both, which we measured only together, gave 4.1 ms, or 1.34 trips. What is left over a lone set is about 1.4 ms of sorting, packing and checking 1,200 spans, at three hops.

## Large transactions

Parts are ordinary requests, so exactly-once and resending came free. The question was the commit.

| A bystander's longest wait, ms | 100,000 short sets | 64 MiB of them | 100,000 kills |
|---|---|---|---|
| Parts kept aside, and all applied at the commit | 238 | 541 | |
| **Sets staged in the store, and merged** | 56 | 44 | 1,004 |

The first is in the commit "Check, log and apply transactions, and give losers their turns". The second writes each part's sets under hidden keys, and starts one copy-on-write merge for each global.
Readers, views, backups and restarts already knew running merges, so it took little code. Kills and blind increments can't be staged so, and are still applied at once. Each kill is a seek in the store, so 100,000 of them hold up every write for a second: that is not solved.

We feared that the limit of 262,144 such updates would pass the leader's 2 s hand-over, and set off a loop of elections or end sessions. Each row is one commit from Python, on three servers of one overloaded machine,
beside a session that held a lock and incremented, and one that held a lock and was idle.

| 262,144 updates | The bystander's longest wait, s | Changes of leader |
|---|---|---|
| Kills, increments, pieces, and kills of long keys, with 1 GiB of memory | 2.1, 1.3, 1.9, 2.2 | 0 |
| From here with 128 MiB, in random order: kills of subtrees of four nodes | 1.6 | 0 |
| Kills in the source of four running merges. The commit itself took 30 s. | 1.7 | 0 |
| Increments, and kills, of missing nodes among 400 values of 1 MB | 1.0, 4.0 | 0, 1 |
| Pieces of values of 560 bytes | 3.1 | 1 |
| The same, with all three servers on one core | 8.3 | 0 |
| Increments, with the leader killed 0.9 s into the bystander's wait | 2.2 | 2 |

No session or lock was lost, and a counter in each commit rose by exactly one. A leader hands over only to a server that is already past the entry, so there is no loop. So the limit stays. We never reached a stall as long as a session's 10 s lease.

The simulator found the one bug here within 600 seeds: a commit in parts has no updates of its own, so escrow previewed another session's increment ahead of it.

## Claims

| Eight machines that each read and set one node | Commits/s | p99 ms | Most tries |
|---|---|---|---|
| Retry with no claim | 174 | 332 | 95 |
| Claims that wait for the last holder's commit | 181 | 51 | 2 |
| **Claims that take its value as soon as it is logged** | 356 | 30 | 2 |

We expected claims alone to raise the rate. They only make it fair: a turn that waits for the last one's commit takes two round trips and a sync, which is no quicker than letting losers race.
The gain is all from handing on the value as soon as it is logged. The price is that a try may see a value that is then lost, so its commit tests the value, and a rollback is checked first.
The fourth try takes no such value, since it must not fail.

- **A failed guess would fail for ever.** Its successor has started on its value before the failure is known, and so on. So one failure stops all handing on for 250 ms.
- **Writers don't queue behind waiting claims.** They wait only for holders, and no claim in their way is granted meanwhile. That bounds their wait by one hold, however long the line is.
- **Ten frozen claimants would take ten holds.** Asking every waiter to confirm four times a second would cost most when the line is longest. So the roll is called only when a claim has run out unused.
- **Two holders could wait for each other's claims.** The older passes the younger.

These claims covered only nodes. [Runs](runs-and-claims.md) later added lock names, and replaced the 250 ms of distrust.

## Beside PostgreSQL

The goal was twice PostgreSQL's rate of unrelated transfers. It is met against separate statements, and missed against a stored procedure.

`bench/transactions/transfers.py` moves 1 between two of 100,000 accounts, picked evenly. Each system has three servers of four cores, with 2 ms between all machines, and answers once two servers have a commit on disk.
Larch's sessions call `transact` through eight agents. PostgreSQL 18.6 is at `SERIALIZABLE` with any one of two standbys synchronous, and `pgbench` sends it prepared statements. Both retry conflicts, and the accounts must add up afterwards.
These are medians of three alternate runs of 5 s on a 32-core AMD EPYC virtual machine, with the worst run in brackets.

| | Commits/s, 16 sessions | p50 ms | Commits/s, 256 sessions | p50 ms | p99 ms |
|---|---|---|---|---|---|
| Larch: two gets and two sets | 2,062 (2,033) | 7.4 | 17,769 (17,444) | 12.4 | 18 |
| PostgreSQL: the same, statement by statement | 976 (950) | 16.4 | 6,458 (5,682) | 38.0 | 77 |
| PostgreSQL: the same in a procedure | 2,990 (2,870) | 5.3 | 10,611 (10,563) | 21.8 | 59 |
| Larch: two adds | 5,713 (5,699) | 2.8 | 37,838 (33,936) | 5.8 | 9 |
| PostgreSQL: one `UPDATE` of both rows | 3,005 (2,992) | 5.3 | 12,647 (11,066) | 18.5 | 49 |

| Larch's rate over PostgreSQL's | 16 sessions | 256 sessions |
|---|---|---|
| Gets and sets, against statements | 2.1 | 2.8 |
| Gets and sets, against the procedure | **0.7** | **1.7** |
| Adds, against one `UPDATE` | **1.9** | 3.0 |

With few sessions, round trips explain every row. Larch's commit takes one, by escrow, and PostgreSQL's takes two: to the primary, and on to a standby. Statements add five more.
But Larch's two gets take one each, since next to nothing was cached (under 1 MiB in a run), while a procedure reads beside the data. Asking for both accounts at once should save a trip, which we didn't measure.
With 256 sessions both systems queue, and we profiled neither.

Our first trial, of 1 s, gave PostgreSQL a half to a sixth of these rates at 256 sessions. `pgbench` connects and prepares its sessions one by one, so its first 2 s are now left out. Larch has no such warm-up.
In a later short trial on a busy machine, PostgreSQL was 3 to 10% quicker with 128 sessions than with 256.

## What went

Range conditions, findings and cordons went, but for the rules by which old entries replay. `large_writes.cpp` fell from 373 lines to 195.
Findings had also spared the applying thread one case that no count of bytes can see: a test of a missing node unpacks its neighbour, which may be a megabyte. Such a group is now refused if its scout is slow twice running.

Without findings, the applying thread tests heavy conditions itself, and one such group fills the window of large writes. In a single line, every large write then waited for all the groups.
We first took that for fair, and lowered the story's bound from four writes to one. That hid a regression. Here twelve groups that each read 2.4 MB meet six writers, over five seeds of the simulator:

| | Fewest writes by a writer | A write's longest wait, ms | All groups done, ms |
|---|---|---|---|
| 0.7.0 | 8 to 9 | 51 | 355 to 431 |
| One line | 1 | 190 | 176 to 190 |
| **A line for such groups, and as much work for the writes between two** | 7 to 8 | 63 | 438 to 444 |

`Atomic` and `Batch` remain commands of their own. They share the code that applies a group, but a failed `Batch` dooms its session, and old logs hold both.
