# A lock's `with` inside a block freed the lock before the commit

**Found by** the tester of the second fixes to the clients. [The fix for a worker's stuck lock](failed-block-sticks-workers-lock.md) brought it, and it was never released.

**How it showed.** After `with db.atomic(), grant:` the next holder read old data, and its write was overwritten.

**Cause.** Giving a lock back ignored every block, the caller's own too.

**Fix.** The lock is still given back, and the caller's own open block then fails with `Invalid`.

**Test.** `test_a_block_that_outlasts_a_locks_with_applies_nothing`.

**Cost.** None.
