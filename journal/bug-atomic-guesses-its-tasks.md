# An atomic block guessed which tasks were its own

**Found by** the tester of the fixes to load and the clients.

**How it showed.** A background task's write that ran in a `TaskGroup` or `as_completed` was taken into a block, and lost with it. A gathered task's calls
applied after its block had failed. A task from `create_task` that was gathered later wrote outside the block. So did a function under `to_thread`.

**Cause.** [The last fix](bug-prepared-calls-escape-atomic.md) placed a task by who was waiting for it at its first call.

**Fix.** Nothing is placed by who waits. A call is in a block if the block's own task writes it or awaits it directly. `_placing.py` notes the former when the method
is called, so `gather(db.set(...), ...)` works, and a call that hasn't run by the block's end fails with it. Any other task is outside. But if that task began in the block, and
`gather` or the like has charge of it, the program probably meant it to be inside, so its calls raise `Invalid` and fail the block. So do those of `to_thread`.
Deferred scopes needed nothing: a call that one misses is only awaited.

**Test.** `tests/process/clients/test_scopes.py`.

**Cost.** `gather(save(), save())` in a block now raises, where it worked. A worker that began in a block that failed can't hand its own coroutines to `gather`, unless it has a context of its own.
The refusal reads a future's private `_callbacks`, and has run only on Python 3.11.

**Still open.** `await create_task(save())` writes outside the block with no error, and so does such a task until it is gathered. It is, line for line, the program of
[the first bug](bug-atomic-takes-other-tasks-write.md), whose write must be stored though the block fails, as 0.6.0's manual says. No rule serves both readings.
Refusing every task that begins in a block would end the silence, by dropping `may_be_part_of`, but would break that program.
`test_a_task_that_a_block_gathers_later...` is the expected failure.
