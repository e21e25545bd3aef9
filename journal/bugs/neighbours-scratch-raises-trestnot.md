# A `MERGE` made its transaction depend on the source's neighbour

**Found by** the tester of the clients and connectors.

**How it showed.** A bare `TSTART` merged its own `^TMP($JOB)`, and raised `TRESTNOT` when the next job changed its first node.

**Cause.** The engine ends a `MERGE` with a `$QUERY` that steps out of the source.

**Fix.** In a transaction, those reads are pages of the source alone.

**Tests.** `test_a_merge_in_a_transaction_does_not_read_its_sources_neighbour`.

**Cost.** None. With pages of one node, [an uncached `MERGE`](merge-in-transaction-crawls.md) took over 15 s. With whole pages it took 0.03 s.
