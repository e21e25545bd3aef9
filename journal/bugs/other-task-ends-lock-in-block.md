# A block committed after another task had freed its lock

**Found by** the tester of the fixes to Python. `wait_for(stack.aclose())` inside a block ended a lock's `with`, and the block then committed over the next holder's write. 0.6.0 raised `Invalid`.

**Cause.** [The earlier fix](grant-ends-before-its-block-commits.md) failed the block only if its own task ended the `with`.

**Fix.** Any task that began in the block fails it so.

**Test.** `test_a_block_fails_if_another_task_ends_a_locks_with_in_it`.

**Cost.** None.
