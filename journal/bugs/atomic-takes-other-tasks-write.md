# An atomic block took other tasks' and threads' writes

**Found by** the tester of the native clients.

**How it showed.** A task that was started inside a block awaited a set, which vanished when the block failed. A thread of
`asyncio.to_thread` was in its caller's blocks and deferred scopes too.

**Cause.** Scopes were found in a context variable, which tasks and those threads copy.

**Fix.** A scope knows its thread, and a block its task. A method of a session or node that the task calls stays in the block even if
`gather` or `wait_for` runs it as a task.

**Test.** `test_a_block_has_the_calls_that_its_task_gathers...` and `test_no_scope_covers_another_thread`, in
`tests/process/clients/test_order.py`.

**Cost.** A program's own coroutine that is gathered inside a block now writes outside it. The methods of `larch.aio` still return
coroutines, but `inspect.iscoroutinefunction` is false for them. [A later fix](prepared-calls-escape-atomic.md) ended both costs.

**What didn't work.** Checking only the running task was dropped, since `gather(db.set(...), db.set(...))` would have left its block without
a word.
