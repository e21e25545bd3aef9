# Some hundreds of small merges made a long report conflict

**Found by** the tester of the fixes to conflicts. [The fix for large writes](conflict-in-gaps-of-large-write.md) brought it.

**How it showed.** A transaction read 3,000 nodes that nobody wrote. It failed as `conflict` after 1,200 merges of 900 nodes elsewhere.

**Cause.** Each node of a merge now takes a place among the remembered writes, where the merge took one. The transaction was too large to be tested by value.

**Fix.** If the applied writes can't tell, the leader asks those that it has logged in its term, where a merge still takes one place.

**Tests.** `Transactions.OrIfOnlyTheNodesOfAMergeHaveFilledIt`.

**Cost.** The leader keeps two whole windows, of up to about 100 MB each.
