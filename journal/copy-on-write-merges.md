# Writes into a running merge

**Problem.** A large merge froze both of its subtrees until steps had copied it, at 44,000 nodes/s for all merges together. A save in a global of a million nodes waited 22 s with its lock held.
Charts just over the 1,024 nodes that are copied at once fell off a cliff. 624f603 is the change, and its parent has the old way.

| `bench/stalls`, one run on a busy machine and three on an idle one | Before | After |
|---|---|---|
| Longest save in the source | 22,284 ms | 4.3 to 5.5 ms; 3.7 to 4.3 with no merge |
| Kill of the copy | 22,354 ms | 0.6 to 1.3 ms |
| Kill of the source | 22.6 s | 1.7 to 2.1 s |
| 40 terminals merge 2,000 nodes once a second, p99 | 7,469 ms | 52 to 65 ms |
| The same with no pause, nodes/s | 42,000 | 674,000 to 763,000 |
| The same with 1,000 nodes | 831,000 | 740,000 to 793,000 |

The last row is the price of the ration: merges that were all copied at once now partly become jobs.

## One primitive

We began with separate rules for sets and kills on each side. They collapse into one, *settle*: copy what is left of a span, and mark it done. It is invisible, so it can come before
a group's conditions and needs no undoing. Overlapping merges need nothing more, and neither does recording that a node was absent. Only a kill of the destination marks without copying, so it marks after it has succeeded.

## Where the marks live

| Option | Verdict |
|---|---|
| Rows of the ledger, and a map in memory | Not built. A merge of hours gathers millions. Every view would copy them, and a kill of the copy would erase each row. |
| A persistent tree in memory | Not built. It makes views cheap, but is still unbounded. |
| **Keys in the store** | Chosen. Views, restarts, backups and atomicity come free, and one range delete ends them. A write into a merge costs a seek and a get: about 0.2 ms on a save of five calls. |

A reader of the destination opens three cursors, which must be of one instant. Opening them in a careful order is right for one key, but lets a page see half of an atomic group. So those readers alone
share a mutex with the writer. The old rule ran *every* read again when any merge began or ended, which at 80 such events a second would have starved long reads.

## The pace

Raising the size that is copied at once would have moved the cliff, and let one entry of 300 merges stall everyone. Instead requests have a ration by cluster time, and steps hurry when somebody waits.

With one hurried step of 4,096 nodes in flight we copied 210,000 nodes/s on a busy machine, and the applying thread was two thirds idle, waiting for commits. Half of its work was reading
1,024 nodes of merges that it then refused for want of a place. We changed both at once, to three steps in flight and charging those reads in full, so we don't know the share of each.
A lone merge that nobody awaits keeps the gentle pace, since hurrying raises a bystander's p99 from 2 ms to 18.

## What is left

A large kill of the source still waits for its own nodes. Avoiding that needs generations in keys, or killed nodes that stay hidden in place and belong to the job.

At ten times the charts' size, on a busy machine, a bystander waited up to 279 and 209 ms in two runs. It was worst where each copy is also killed, and [the kills were the cause](deleted-keys.md#kills-of-fresh-copies-8d0e7e8).

## The rules and the pace of 0.8.0

| A command that | First | Can get `retry` |
|---|---|---|
| Changes one node of the source or the destination | Settles that node, whether or not it exists | No, unless it is in a group that must settle over 1,024 nodes or 1 MiB |
| Kills part of the destination | Nothing. The part is marked afterwards, and a job with nothing left ends. | No |
| Kills part of the source | Settles that part, unless it also kills the whole destination | If over 1,024 nodes are left there. While the disks are nearly full, only if they are in small parts |
| Merges out of the destination, or into either side | Settles the overlap | Likewise |

After a `retry`, steps take the wanted part first, so the wait is in proportion to that part and not to the job.

While the disks are nearly full no step comes, so a request that only kills leaves each part with over 1,024 nodes or 1 MiB left as a *running kill*, and settles smaller ones. After 16 large parts it leaves the rest unmeasured.
There can be 256, and a kill takes the places of those that it covers. Reads pass over those nodes,
a write there first deletes and marks its node, and a merge that overlaps it gets `retry`. Once no job needs the part, the next entries delete it around its marks.

Jobs take turns of 512 nodes or 512 KiB. A step is one turn, and steps are 10 ms apart while others write, or else 2 ms. They are *hurried* while a request waits for one,
four jobs run, or a kill does. Then a step is eight turns, three are in flight, and there is no pause. Steps wait while the disks are nearly full or the followers lag.

What requests copy themselves is rationed to 250,000 nodes a second of cluster time, with a burst of 8,000. Beyond that the limits of 1,024 nodes above fall to 32, and steps do the rest.

A request that gets `retry` because of a merge joins a queue, and steps are hurried. It leaves when it is answered, or 3 seconds after its last try. So a client that needs longer to send it again loses its place.
The queue holds 1,024, and further requests count as behind them all. Only a merge that would become a job is ever held back, and only for a request ahead of it:

| Ahead of it | It gets `retry` if |
|---|---|
| A kill or a group | Its source or destination overlaps what that writes. Over 16 spans are joined into 16, across the gaps that are deepest in the tree. |
| The oldest merge, once that has been the oldest for 500 ms | It would be in that merge's way, or take its last place. |

So a kill or a group waits for at most the jobs that were running and the merges that were ahead of it. A merge waits for the requests ahead of it and the jobs that are then in its way.
Each merge ahead adds at most 500 ms, the jobs that start in that time, and its client's pause of up to 200 ms.
