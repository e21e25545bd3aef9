# A restarted transaction's `$QUERY` spun for ever

**Found by** the tester of VistA.

**How it showed.** A neighbour killed its scratch root during the second try, and the `$QUERY` never returned.

**Cause.** The loop of [the same bug in a run](query-past-own-scratch-spins.md). Here the old answer came with the claim.

**Fix.** [Every node now lives in Larch](../scratch-globals.md#private-nodes-removed). The loop has gone.

**Tests.** `test_a_query_ends_in_a_restarted_transaction_whose_neighbour_has_gone`.

**Cost.** That of removing private nodes.
