# An atomic block guessed which tasks were its own

**Found by** the tester of the fixes to load and the clients.

**How it showed.** A background task's write that ran in a `TaskGroup` or `as_completed` was taken into a block, and lost with it. A gathered task's calls
applied after its block had failed. A task from `create_task` that was gathered later wrote outside the block. So did a function under `to_thread`.

**Cause.** [The last fix](prepared-calls-escape-atomic.md) placed a task by who was waiting for it at its first call.

**Fix.** Nothing is placed by who waits. A call is in a block if the block's own task writes it or awaits it directly. `_placing.py` notes the former when the method
is called, so `gather(db.set(...), ...)` works, and a call that hasn't run by the block's end fails with it. Any other task is outside. But if that task began in the block, and
`gather` or the like has charge of it, the program probably meant it to be inside, so its calls raise `Invalid` and fail the block. So do those of `to_thread`.
Deferred scopes needed nothing: a call that one misses is only awaited.

**Test.** `tests/process/clients/test_scopes.py`.

**Cost.** `gather(save(), save())` in a block now raises, where it worked. A worker that began in a block that failed can't hand its own coroutines to `gather`, unless it has a context of its own.
The refusal reads a future's private `_callbacks`, and has run only on Python 3.11.

**`create_task`.** `await create_task(save())` still wrote outside the block with no error, and its reads were no conditions. Nothing tells such a task from a background one, so now the block and the task never both go ahead.

| When the task makes a call | The call | The block |
|---|---|---|
| After a call or `expect` of the block, or after an exception has left it | Raises `Invalid`, and changes nothing | Stores nothing |
| Before any | Applies outside | Stores nothing, and raises with word of those calls |
| After the block has gone on to commit, and so did not wait for it | Applies outside | Is not affected |

A walk that another task begins after the block's end raises too, where it read outside. The tests are `test_a_task_that_began_in_a_block_is_refused_beside_its_calls`,
`test_a_block_whose_task_wrote_first_fails_and_says_so` and `test_only_the_blocks_own_task_can_begin_its_walk_after_its_end`.
The cost is that a background task which a block starts needs a context of its own, if it uses the block's session.

**Still open.** In the second row the error comes after the write. That is, line for line, the program of [the first bug](atomic-takes-other-tasks-write.md): its task's write must be stored, as 0.6.0's manual says,
and its block must then raise `ConditionFailed`. No rule serves both readings. But such a block fails on every run, so the mistake can't go unseen.
Refusing that row too would let `begun`, `bypassed` and `may_be_part_of` go, but would break that program. `test_a_task_that_a_block_gathers_later...` is the expected failure.

**Weighed.** Holding the task's call until the block ends would deadlock a block that awaits the task, and one that waits through an event or a queue can't be seen to.
