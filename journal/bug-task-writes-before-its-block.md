# A failed block left the writes of its tasks standing

**Found by** the testers of the fixes to the clients.

**How it showed.** In two programs, an asyncio block failed, and writes that were meant for it stood.

| Program | Cause | Fix |
|---|---|---|
| `await create_task(save())`, as the block's first step | A task that began in a block could call outside it until the block had made a call. | Its calls raise `Invalid` from the start, and fail the block. |
| `await create_task(stack.enter_async_context(db.atomic()))`, then writes | The block was in a copy of the context, which the writer never saw. | A session knows its open blocks. While the task of one has returned, writes outside blocks raise `Invalid`, and fail it. |

**Why the first had been left.** The program of [the first bug](bug-atomic-takes-other-tasks-write.md) is the same line for line, with a background task, and it expects that task's write to be stored.
But its block could never commit, so no working program was served. That bug was a write that returned and was then dropped. Now the write raises, so nothing is confirmed and lost.
A check for that bug must therefore accept `Invalid` from the task's write, and count only a write that returned.

**Tests.** In `tests/process/clients/test_scopes.py`: `test_a_task_that_calls_before_its_block_has...`, `test_a_task_that_a_block_gathers_later...` and `test_a_block_that_one_task_enters_for_another_changes_nothing`.

**Weighed.**

- Taking the task's write into the block is the first bug again.
- Refusing an entry by another task than called `atomic()` misses a block that is wrapped in the program's own context manager.
- A done callback on the entering task runs after the task that awaits it has woken, and so after the first write.

**Limit.** While the entering task or thread lives on, another's write is outside the block, as the manual has always said. It is the very call that an unrelated task on a shared session makes, which must be stored. If another ends such a block, it fails and says why.

**Cost.** A write outside a block looks at each block that a task has open on its session. If a task leaves an async generator suspended inside a block and returns, the session's other writes raise until asyncio has closed the generator.
Whether a task has returned is read from its private `_exception`.
