# A shielded coroutine writes outside its block after a timeout has failed it (open)

**Found by** the tester of the fixes to the clients.

**How it shows.** `await wait_for(shield(save()), t)` in a block times out before `save`'s first call. That call is then stored, with no error.

**Cause.** A cancelled `shield` takes its callback off the task, which then looks like a background one.

**Why it is open.** It is [the open case of `create_task`](bug-atomic-guesses-its-tasks.md) again. The callback is gone before the block's task runs again, so the block's end can't see it,
and the outer future keeps no link to the task. A task factory would see the task being made, but would take over the program's loop.
Refusing every task of a block that timed out would refuse a background task's write, which must be stored. These were reasoned from asyncio's code, and none was built.

**Test.** `test_a_shielded_coroutine_changes_nothing_after_a_timeout_has_failed_its_block` is the expected failure.
