# A walk that was made in a failed block showed its writes

**Found by** the tester of the Python client's fixes. A regression of blocking-walk-reads-late.md.

**How it showed.** A block set a node, made a walk and raised. A later loop over the walk gave the node, which was never stored.

**Cause.** The library learns only of a commit. The walk kept the failed block's handle alive, and read on through it.

**Fix.** Before each page, a walk asks whether its block has ended, and raises `Invalid`. Walks that had begun in the block had the same fault, also in asyncio and in 0.6.0.

**Tests.** `test_a_walk_reads_no_more_of_a_block_that_failed`, and the asyncio test after it.

**Cost.** None. The rest of a page that was read in the block is still given.
