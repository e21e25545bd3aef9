# A walk whose loop was in a block took its place at its first step

**Found by** the tester of the Python client's fixes. 0.6.0 has it too.

**How it showed.** `orders = queue.items(); queue.kill()`, and then a loop that copies `orders`. In a block it committed the kill and copied nothing.

**Cause.** A loop that began in a block opened its walk again, even in the block that had made it.

**Fix.** A walk of the same block is kept. One from outside is kept too, and the block reads the same nodes beside it, so that they are conditions.
Where the two differ, the loop raises `ConditionFailed` and fails the block. If the block has writes it raises `Invalid`, since they may be the difference, and a retry would never end.

**Weighed.** The tester's script wants a walk from before the block to give its old nodes, and the block to commit. That needs the loop to be no condition, so a program for 0.6.0 that passes `beds.items()` to a function with a block could double-book in silence.
It also breaks the promise that a block fails if what it has learnt has changed. So that half of the script now meets `ConditionFailed`. Refusing every outside walk is simpler, but stops such programs even when nothing has changed.

**Tests.** `test_a_blocking_walk_takes_its_place_in_a_block_when_it_is_made`, and the two after it. The first of those two used to expect an older walk to show the block's write, which is this bug.

**Cost.** An outside walk is read twice, as before.
