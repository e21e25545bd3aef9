# A generator's block dropped its caller's writes, near a context manager

**Found by** the tester of the Python client's fixes. 0.6.0 has it too.

**How it showed.** As generator-block-drops-callers-writes.md, if the loop stood in a `@contextmanager` function or an `__enter__`, or if a wrapper entered the block through a helper.

**Cause.** Any `__enter__` on the stack excused every generator below it, and the search stopped at the first plain frame.

**Fix.** A block notes each generator that can yield with its `with` open. A write is refused if one has yielded to the writer, unless that was through an `__enter__` that has since returned.
Frames can't tell all: a context manager may yield from inside such a loop, and a generator may call a plain `begin()`. So a `GeneratorExit` that drops a block with writes now raises `Invalid`. After a `break`, Python can only print that.

**Tests.** `test_a_generators_block_refuses_the_writes_of_a_context_manager_that_loops_over_it`, `test_closing_a_generator_raises_if_that_drops_writes`, and new cases of `test_a_generators_block_takes_its_own_writes_and_refuses_its_callers`.

**Cost.** Opening a block looks at the whole stack. A program that closes a generator to drop its block's writes now gets an exception.
