# A query that passes its transaction's own kill survives wider rights

**Found by** the tester of the record, in [the fix for changes of rights](new-rights-fail-open-transactions.md).

**How it showed.** A transaction killed the last node within its rights, and a query over it gave nothing. The rights were widened. It then read a later node, and committed. No write was lost. 0.8.0 denies that query, but commits after any other that ended at the edge.

**Cause,** by reading. Past an own kill the query goes on by orders inside the root, so no span records that it ended at the edge.

**Fix,** in 0.10.0. The client no longer judges which changes of rights matter. Any change fails a transaction that read before it, which costs `transact` one try. Recording this edge too would have been the judge's fourth special case, for an event that comes a few times a year.

**Test.** `test_and_one_whose_query_got_there_past_its_own_kill`.
