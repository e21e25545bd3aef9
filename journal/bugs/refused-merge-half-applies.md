# In a transaction, a refused `MERGE` left a part

**Found by** a tester of rights.

**How it showed.** `MERGE ^PAT(7)=^DRAFT(7)` raised `DENIED` at its second node. The trap went on, and `TCOMMIT` applied the first.

**Cause.** Each set joined the transaction as it came. And only the nodes' rights were tested, where the servers test a merge's two roots.

**Fix.** [One command is one call](../one-command-one-call.md). The sets are gathered, and then join as one level, which any error undoes. A merge from a global first needs the right to its whole destination.

**Tests.** `test_a_merge_that_is_refused_leaves_nothing`.

**Cost.** A merge with the right to only the nodes that it sets used to pass in a run or a transaction. It is now always refused.
