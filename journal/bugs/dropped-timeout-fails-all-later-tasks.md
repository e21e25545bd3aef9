# One dropped lock timeout failed every later task's writes

**Found by** the tester of the fixes to OMI and asyncio. No release had this bug.

**How it showed.** A request's `gather` raised, so it never got its lock's result. Every later request of the same dispatcher then got `LockTimeout`.

**Cause.** [The timeout passed up](aio-timeout-hits-other-task.md) from any task that ended, and only the dispatcher's own write would have cleared it.

**Fix.** It passes up only in a task's result, or if the task that locked returns `True` without testing. Once raised, it stops no task that is started afterwards.

**Tests.** `test_a_timeout_that_a_request_drops_fails_no_later_request`.

**Cost.** A helper that neither tests nor returns its timeout no longer stops its starter.
