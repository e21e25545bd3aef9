# An asyncio write passed a lock that had timed out in a helper task

**Found by** the tester of the clients' fixes.

**How it showed.** A helper under `wait_for` returned its lock call's result, which the caller tested with `is False`. In another program, a conflict swallowed the guard's one error.

**Cause.** [The new guard](aio-lock-timeout-passes.md) belonged to the helper's task, which had ended. And it could first be raised inside a try.

**Fix.** An ended task's untested timeout stops [its starter's](aio-timeout-hits-other-task.md) next write. A transaction counts as a write when it opens.

**Tests.** `test_no_write_passes_a_lock_that_timed_out_unseen`.

**Cost.** None.
