# A failed block left the writes of its tasks standing (one case open)

**Found by** the testers of the fixes to the clients.

**How it showed.** In two programs, an asyncio block failed, and writes that were meant for it stood.

| Program | Cause | State |
|---|---|---|
| `await create_task(stack.enter_async_context(db.atomic()))`, then writes | The block was in a copy of the context, which the writer never saw. | Fixed. A session knows its open blocks. While the task of one has returned, writes outside blocks raise `Invalid`, and fail it. |
| `await create_task(save())`, as the block's first step | A task that began in a block can call outside it until the block has made a call. | Open. The block fails, and its exception says that those calls stand. |

**Why the second is open.** Refusing such a task's calls from the block's start was built, passed its tests, and was undone.
The program of [the first bug](atomic-takes-other-tasks-write.md) is the same line for line, with a background task. It follows 0.6.0's manual, by which a block covers only its own task, and expects that task's write to be stored.
No rule can serve both programs. Storing the write keeps that promise, and refusing it would not.

**Tests.** In `tests/process/clients/test_scopes.py`: `test_a_block_that_one_task_enters_for_another_changes_nothing`, and an expected failure for the open case.

**Weighed.**

- Taking the task's write into the block is the first bug again.
- Refusing an entry by another task than called `atomic()` misses a block that is wrapped in the program's own context manager.
- A done callback on the entering task runs after the task that awaits it has woken, and so after the first write.

**Limit.** While the entering task or thread lives on, another's write is outside the block, as the manual has always said. It is the very call that an unrelated task on a shared session makes, which must be stored. If another ends such a block, it fails and says why.

**Cost.** A write outside a block looks at each block that a task has open on its session. If a task leaves an async generator suspended inside a block and returns, the session's other writes raise until asyncio has closed the generator.
Whether a task has returned is read from its private `_exception`.
