# After a change of leader, a crowd of transactions conflicted with no rival

**Found by** the tester of the replicated core.

**How it showed.** Of 200 transactions that each read 100 nodes of their own, 114 failed as `conflict` after `larch member transfer`.

**Cause.** A new leader knew no earlier write, so it left every commit to its proof. With 32 KiB of proofs unapplied, it refused the rest.

**Fix.** A new leader now knows the earlier writes (see [handover-hides-rewritten-read](handover-hides-rewritten-read.md)), so it seldom needs a proof. When it does, the commit waits at the gate for room.

An agent with limited rights lost the proof of any `$QUERY`. From format 7 the leader logs the edges of its rights with the proof.

**Tests.** `test_a_crowd_of_transactions_outlasts_a_handover`, `Rivals.LongProofsWaitForRoom` and `test_a_query_that_ended_at_the_edge_can_be_tested_by_value`.

**Cost.** None beyond that of the history.
