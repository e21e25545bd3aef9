# A block that one task entered for another was not atomic, and didn't say so

**Found by** the tester of the fixes to Python, with `wait_for(stack.enter_async_context(db.atomic()))` and with an async generator stepped by `wait_for`.

**Cause.** The block is set in the context of the short task that enters it, which the body never sees. Its end used to fail by accident, with `ValueError`, and [the native exit](ctrl-c-at-atomic-swallows-writes.md) lost that.

**Fix.** A block that ends in a context that never held it raises `Invalid`, which says that the calls stand.

**Test.** `test_a_block_that_one_task_enters_for_another_fails`.

**What stays.** Those calls apply, as they look like any other task's. Refusing every call of the session while such a block is open would fail its innocent tasks. The README has it.

**Cost.** None.
