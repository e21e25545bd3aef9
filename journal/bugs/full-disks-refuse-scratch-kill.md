# With nearly full disks, a `KILL` of a scratch node failed

**Found by** the tester of M's scratch globals and transactions.

**How it showed.** Killing a root's first node raised `UNAVAILABLE`.

**Cause.** The marker named the first node, so that kill became a set, which counts as growth.

**Fix.** [Every node now lives in Larch](../scratch-globals.md#private-nodes-removed). A kill is only a kill.

**Tests.** `test_a_kill_of_a_jobs_first_node_sets_nothing`.

**Cost.** That of removing private nodes.
