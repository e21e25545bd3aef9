# Calls that were listed before an atomic block escaped it

**Found by** the tester of the fixes to a session's order.

**How it showed.** `gather(*writes)` in a block that failed stored the writes, if the list was made before the block. So did
`wait_for(save())`. And `inspect.iscoroutinefunction(db.set)` was false.

**Cause.** [An earlier fix](atomic-takes-other-tasks-write.md) wrapped each method, to choose its blocks when the coroutine object was
made.

**Fix.** The wrappers are gone. A task is placed at its first call, by who waits for it: `clients/python/larch/_tasks.py` follows its done
callbacks through `gather`, `wait_for`, `wait` and `shield`. Where that leads to no task, the call and the block raise `Invalid`.

**Test.** `test_what_a_block_waits_for_is_in_it...`, `test_a_task_that_may_or_may_not_be...` and
`test_asyncio_methods_are_coroutine_functions`, in `tests/process/clients/test_order.py`.

**Cost.** It reads a future's private `_callbacks`, and has run only on Python 3.11. `await create_task(save())` is still outside the block:
it looks the same as the background task of the earlier bug. Raising for every other task was dropped, since a logger that starts lazily
would then fail at random.
