# A large `MERGE` to or from `^TMP` was half applied

**Found by** the tester of M's scratch globals and transactions.

**How it showed.** Others saw part of a copy of 200,000 nodes, and that part stayed when the process was killed.

**Cause.** A subtree that might hold a private root was copied node by node, in separate groups.

**Fix.** [Every node now lives in Larch](../scratch-globals.md#private-nodes-removed). So each `MERGE` within Larch is one merge.

**Tests.** `test_a_merge_into_scratch_is_of_one_instant`.

**Cost.** That of removing private nodes.
