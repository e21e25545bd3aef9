# A `HALT` in a short outage lost the job's scratch nodes

**Found by** the tester of M's scratch globals and transactions.

**How it showed.** The job's agent was away for 6 s. It exited 0, and 5,000 nodes were gone.

**Cause.** Private nodes moved to Larch at the exit, which gave up after 5 s.

**Fix.** [Every node now lives in Larch](../scratch-globals.md#private-nodes-removed). An exit has nothing left to move.

**Tests.** `test_others_use_a_jobs_nodes_while_it_lives_and_after_it_is_killed` shows that they need no exit at all.

**Cost.** That of removing private nodes.
