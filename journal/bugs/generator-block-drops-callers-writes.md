# A generator's block dropped its caller's writes

**Found by** the tester of the native clients. 0.6.0 has it too.

**How it showed.** A generator yielded inside `with db.atomic():`. Its caller made a set and left the loop. The set had returned, was never stored, and nothing raised. In asyncio even a set after the loop was lost.

**Cause.** The block stays in the caller's context while the generator is suspended. Closing the generator drops the block, and Python shows nobody an exception from there.

**Fix.** A block notes the generator in which its `with` stands (`_frames.py`), unless that is being entered as a context manager. While that generator is suspended, the caller's writes raise `Invalid` and fail the block. Its reads go on.

**Tests.** `test_a_generators_block_takes_its_own_writes_and_refuses_its_callers` and `test_an_async_generators_block_refuses_its_callers_writes`.

**Weighed.** Raising from the generator's close only prints a message. Failing the session's next call comes too late, or never.

**Cost.** A caller that wrote in such a loop and always finished it used to commit, and now raises. So does a test under a pytest fixture that yields in a block. Opening a block looks at a few frames.
