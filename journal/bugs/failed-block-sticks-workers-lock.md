# A task that began in a failed block couldn't give back its lock

**Found by** the tester of the fixes to the clients.

**How it showed.** The end of `async with db.lock()` raised `Invalid` in a background task that was being gathered, and the lock stayed with a live session.

**Cause.** The unlock asked which atomic block it was in, and [a block refuses such a task's calls](atomic-guesses-its-tasks.md).

**Fix.** Giving a lock back never looks at blocks, as a barrier doesn't.

**Test.** `test_a_task_that_a_failed_block_refuses_still_gives_back_its_lock`.

**Cost.** None.
