# One task's lock timeout failed another task's write

**Found by** the tester of the later fixes.

**How it showed.** A helper under `gather` returned a lock's timeout. Before its starter could test that, a third task's write raised `LockTimeout`.

**Cause.** [An earlier fix](aio-timeout-passes-for-grant.md) gave an ended task's untested timeout to whichever task wrote next.

**Fix.** It goes only to the task that started the helper, [if the helper returns it](dropped-timeout-fails-all-later-tasks.md), and to the tasks which that starts afterwards. Only a task factory learns who starts a task, so `connect` wraps the loop's. One test serves for all of a task's timeouts, as for a thread's. A timeout belongs to a thread and not to its id, which a new thread could inherit.

**What failed.** The first fix knew only tasks that had connected or locked. Another starter's write went through, and an ancestor's raised in its place.

**Tests.** The last six of `test_python_asyncio.py`, and `test_a_new_thread_inherits_no_timeout_of_a_dead_one`.

**Cost.** A small object for each task of that loop.

**Left.** A result that is handed to a task other than the starter, as by a queue, doesn't guard that one. `test_a_timeout_stops_a_task_that_is_sent_it` is the expected failure. It makes the same calls from the same tasks as `test_a_timeout_stops_no_task_that_was_started_before_it`, whose write must pass, and Python tells an object nothing of who receives it. So the library can't tell them apart. No lock is stuck, and `async with` is always safe. A factory that is set after the last `connect` leaves only the connecting task known.
