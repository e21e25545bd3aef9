# A small `MERGE` into `^TMP` copied half of an atomic update

**Found by** the tester who checked the record of clients' calls.

**How it showed.** The first and last of 20 nodes differed in 957 of 1,000 copies.

**Cause.** For a destination that might hold a private root, the engine read the source node by node, and nothing checked those reads.

**Fix.** [Every node now lives in Larch](../scratch-globals.md#private-nodes-removed). So each `MERGE` within Larch is one merge.

**Tests.** `test_a_merge_into_scratch_is_of_one_instant`.

**Cost.** That of removing private nodes.
