# Checking transactions in the fault rig

The simulator checks serial order, but not through real clients: Python's blocks, M's restarts, and copies in shared memory. The ledger has blocks, but each takes a place from its book's counter.

| Way to find the order | For | Against |
|---|---|---|
| A counter in each transaction, as in the ledger | No search | All steps then write one node, so escrow sees every pair conflict. In M the increment is a read, so the counter alone makes them serial, whatever else is broken. A plain write can't take a place. |
| Appends to lists, and a search for cycles | Scales to any number of nodes | A kill, a merge or a blind set erases the order of versions, and `$ORDER` and `$DATA` need edges for absent nodes. |
| The order in the archive's log | No search, and it needn't be trusted | Steps that only read are not in it, and a replay of deposits may give another valid order than the one that clients saw. |
| **A search within small cells** | Any call, and no trace in the workload | No step may leave its cell. |

Only the last was built. If a step is one operation on its cell, strict serializability is linearizability, which holds for the whole if it holds for each cell.
A cell spans four globals, so its nodes still lie in different cached ranges. The record has each step's calls before it starts, and only the answers of its last try.
A step that was never answered is replayed from its calls, so no try need be recorded before its commit, which in M would have meant output inside `TSTART`.

## What it catches

One run of each, with seed 1, at a load average of 35 to 50 on 32 cores. About 250 steps succeed in a second, in 1.5 cells.

| Planted bug | Seconds | Faults | Complaints, of at most 20 |
|---|---:|---|---:|
| `judge_before_recalls` | 15 | None | 20 |
| `stamp_answer_late` | 15 | None | 12 |
| `write_past_claim` | 15 | None | 4 |
| `restamp_recalled` | 15 | None | 3 |
| `trust_guesses` | 15 | None | 2 |
| `ignore_removals` | 15 | None | 1 |
| `refuse_replay` | 30 | `strand_leader` | 12 |
| `replay_unproven` | 30 | `transfer`, `strand_leader` | 11 |
| `trust_other_term` | 30 | `transfer`, `crash` | 1 |
| `keeper_ignores_reads` | 30 | `strand_with_agent`, `strand_leader` | 0 |

That last one is left to the simulator. So is `forget_window`, which needs 524,288 writes during one try, and `commit_past_holder`, since these clients take their locks before the commit.

Two of those catches were luck. `trust_guesses` then went uncaught in 20 runs of 8 s. The naps that were meant to outlast a claim came in every try, and a claim lasts twice the last try, so only a busy machine ever made one run out.
With a stall in the second try alone it was caught in 7 of 8 such runs. `ignore_removals` got a transaction of its own, which tests `$DATA` and kills the children. Killing the node itself showed nothing, since that conflicts as a plain write.
`restamp_recalled` got one that repeats a walk. A run of 8 s now catches each of the three one to two times in three, so the test makes up to 20.

The first run under all faults failed `calls-are-answered`, and the rig was wrong: an M program that starts in an outage prints `%LARCH-I-WAITING`, and the rig took that for its last words and waited for its end.
So it was in a later run, whose record shows calls being answered until the end: a Python process had missed its `SIGTERM`, as happens if the signal goes to another thread while the main one is in a `join`.
