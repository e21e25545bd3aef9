# A walk that ran as a task read outside its block

**Found by** the tester of the fixes to the clients.

**How it showed.** In a block, `await ensure_future(anext(node.items()))` missed the block's writes and added no condition, with no error.

**Cause.** [Calls are placed when they are written](atomic-guesses-its-tasks.md), but walks were left out.

**Fix.** They are placed too. The first step picks the handle, so only that runs as a call of the block.

**Test.** `test_a_walk_that_a_block_makes_reads_in_it_whoever_runs_it`.

**Cost.** One more generator around each walk in a block.
