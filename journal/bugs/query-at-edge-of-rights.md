# With rights to a subtree, a transaction's `$QUERY` skipped nodes or was denied

**Found by** the tester of rights.

**How it showed.** After a set beyond the edge of the readable subtree, a loop jumped to that node, past others. After a kill inside it, a permitted `$QUERY` was denied.

**Cause.** `Overlay` composes the answer from the transaction's writes and other reads, and took the server's "no more" for the end of the global. To pass a killed node, it climbed above the subtree.

**Fix.** It asks the session for the edge, and keeps both its own writes and its climb inside that. Blocks, runs and M's transactions share it.

**Tests.** `test_a_query_ends_at_the_edge_whatever_its_transaction_has_written`.

**Cost.** None for an agent with no limit.

**What remains.** `ZWRITE ^PAT(7,*)` is still denied to such an agent, since the engine asks about `^PAT` first.
