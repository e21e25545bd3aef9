# A shielded coroutine wrote outside its block after a timeout had failed it

**Found by** the tester of the fixes to the clients.

**How it showed.** `await wait_for(shield(save()), t)` in a block times out before `save`'s first call. That call is then stored, with no error.

**Cause.** A cancelled `shield` takes its callback off the task, which then looks like a background one.

**Fix.** Once an exception has left a block, [every task that began in it is refused](atomic-guesses-its-tasks.md), whoever waits for it.

**What didn't work.** The callback is gone before the block's task runs again, so the block's end can't see it. A task factory would see the task being made, but would take over the program's loop.

**Test.** `test_a_shielded_coroutine_changes_nothing_after_a_timeout_has_failed_its_block`.

**Cost.** A background task that began in such a block gets `Invalid` from that session for good, unless it has a context of its own.
