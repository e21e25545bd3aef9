# A try that was told of a conflict committed

**Found by** a tester.

**How it showed.** An inner level caught `Conflict` at a read and marked an order as refused. The transaction committed that.

**Cause.** [The check at each read](../blocks-see-one-instant.md) can be stricter than the commit's, and the end of the level forgot its failure.

**Fix.** The commit of a torn try always fails as `conflict`.

**Tests.** `test_a_try_that_was_told_of_a_conflict_never_commits`.
