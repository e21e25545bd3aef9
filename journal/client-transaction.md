# The client's transaction

0.7.0's block kept a list of updates, and made each read a condition with a hash of its answer. That stopped at 4,096 steps, had no sums, merges, locks or levels, and
took time in proportion to its writes for one `$ORDER`. M's `TSTART` needs all of those, for 100,000 updates. So one class, `Transaction`, now serves every language.

## Who waits

M calls from inside GT.M and must block, in slices, to run signal handlers. C returns from every call at once, and asyncio must never block.

| Option | Verdict |
|---|---|
| A callback class on the client's loop, with a blocking wrapper | Each of M's reads would take the driver's mutex, which costs 0.5 µs since it holds signals back. |
| C++ coroutines | A frame to allocate for every cached read |
| **No I/O: each call takes a function that answers reads** | M passes its own blocking read. `Block` passes one that fails at a miss, asks the session, and runs the call again. |

Running a call again would be quadratic for one that needs many answers. So a merge keeps its progress, and a step keeps what it has passed, as below.

`Block` orders its calls with the session's own queue. A call that can't be answered at once takes a place there, with the read that it will probably need, and is evaluated when that is answered.
So 50 pipelined reads and 50 increments share one trip, and a commit keeps its place ahead of later calls.

## Holding the writes

| Option | Why not |
|---|---|
| A log, with positions for each key | A loop that sets one node a million times fills it, and a step passes every dead entry. |
| A `std::map` with an undo log | Levels work, but a walk must see the writes as of its start. Copying them makes `next(iter(node))` in a loop quadratic. |
| **The net effect, in treaps whose copies share their nodes** | |

A level, a walk and a merge's draft are then each one pointer, and a kill is two splits. The treap has 100 lines. Abseil has no persistent ordered map.

The harder case is a queue: take the first child, kill it, and repeat. Each `$ORDER` passes all the earlier kills, in the database's answers. So a third map holds *hidden* spans, which show no stored node.
A kill adds one, and so does a gap that a step has read as empty. Neighbours join, and a step jumps the whole run. That is safe because the gap is among the reads that the commit checks.
`Transactions.EmptyAQueueFromEitherEndWithAFewReadsForEachNode` counts the reads.
At first a walk learnt gaps only in its own copy, and 20,000 rounds of `next(iter(node)).kill()` had not ended after four minutes. Now it tells the transaction too.

Set-piece and `add` stay blind until their node is read, so they meet no conflict. An increment has to read, for its sum. That makes a busy counter conflict where 0.7.0's placeholder didn't, which is why `add` exists.

## Locks

| Option | Verdict |
|---|---|
| Assume the lock, and let the commit test it | It saves a trip, but the program has no fencing number, and may act outside the database without the lock. That suits only code that can be rewound. |
| Lock and unlock at once | The next holder would read before the block's writes, and overwrite them. |
| Lock at once, and unlock at the end whatever happens | A retry would take a kept lock twice, and would run without an earlier lock that the first try had unlocked. |
| **Lock at once, unlock at the end, and restore the counts on failure** | This is M's rule, but for the delay. |

What is unlocked in either outcome follows the commit in the same trip. The rest waits for the verdict, so that after `outcome_unknown` the program still knows what it holds.

## Work that fails on a torn read

No snapshot is kept, so a try may see a state that never was, and fail an assertion. The helpers therefore check the reads after an exception, and retry if they have changed.
A read-only transaction of one read is serializable with no check, and we skipped it at first. An M test that expected a restart showed that programs count on the check, so it stays.

## Costs

Best of 200 rounds, in one process on a shared machine at a load of 60 to 75, so only the ratios mean much. The reads are of 1,000 cached nodes.

| ns for each | Get | Order |
|---|---:|---:|
| With no transaction | 338 | 274 |
| In `Transaction`, as M calls it | 412 | 593 |
| Beside 50 writes in the same subtree | 476 | 650 |
| And making the request | 662 | 1,011 |
| In a C++ block, with no writes | 1,012 | 1,559 |

A set took 710 to 770 ns with two splits and two joins, and takes 390 with one descent. Among 100,000 scattered keys it went from 4.6–5.5 µs to 2.8–3.9, which we put down to cache misses.
A block of 50 sets took 0.65 ms in all, on a local cluster whose single set took 0.45, and one of 100,000 took 0.7 to 1 s.

The largest gap left is the mutex that a block's every call takes. Plain cached reads avoid it, and a block could too, with a mutex of its own.
