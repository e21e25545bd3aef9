# A job that started in a transaction couldn't read its parent's scratch nodes

**Found by** the tester of M's scratch globals and transactions.

**How it showed.** The child got `INVALID` for a node that was set before the `TSTART`.

**Cause.** The nodes moved to Larch only once the transaction had ended.

**Fix.** [Every node now lives in Larch](../scratch-globals.md#private-nodes-removed). `JOB` has nothing to move.

**Tests.** `test_a_job_that_starts_in_a_transaction_reads_what_its_parent_had_set`.

**Cost.** That of removing private nodes.
