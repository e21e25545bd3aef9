# One task's lock timeout failed another task's write

**Found by** the tester of the later fixes.

**How it showed.** A helper under `gather` returned a lock's timeout. Before its starter could test that, a third task's write raised `LockTimeout`.

**Cause.** [An earlier fix](aio-timeout-passes-for-grant.md) gave an ended task's untested timeout to whichever task wrote next.

**Fix.** It goes only to the task that started the helper, [if the helper returns it](dropped-timeout-fails-all-later-tasks.md), and to the tasks which that starts afterwards. Only a task factory learns who starts a task, so `connect` wraps the loop's. One test serves for all of a task's timeouts, as for a thread's. A timeout belongs to a thread and not to its id, which a new thread could inherit.

**What failed.** The first fix knew only tasks that had connected or locked. Another starter's write went through, and an ancestor's raised in its place.

**Tests.** The last six of `test_python_asyncio.py`, and `test_a_new_thread_inherits_no_timeout_of_a_dead_one`.

**Cost.** A small object for each task of that loop.

**Since 0.10.0** [`lock` raises](../lock-timeouts-raise.md), and the guard is gone, along with its last gap: a result that was handed on by a queue.
