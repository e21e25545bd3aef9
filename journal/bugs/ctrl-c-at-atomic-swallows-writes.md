# An interrupt at the edge of a block left it open

**Found by** the tester of the second fixes to the clients. 0.6.0 has it too.

**How it showed.** After about one interrupt in a thousand, later sets returned and were never stored.

**Cause.** A signal's handler can raise as any Python function begins, and so as `__exit__` does. The generator behind the `with` then stayed suspended while the traceback lived.
`deferred()`, `async with db.lock()` and a session's own `with` had the same edge.

**Fix.** They are all classes with a native `__exit__` or `__aexit__`, in `native/held.cpp`. It runs the step that ends the thing, and runs it again if that is interrupted. Only then does it wait for anything.
`__enter__` can stay in Python, since no handler runs between its last call and the body. A scope also ends when its opener is dropped, as the generator's did.
An asyncio lock wait is now withdrawn for whatever a handler raises, and not only for Ctrl-C.

**Test.** `test_a_write_in_the_handler_of_a_blocks_interrupt_is_stored`, and `tests/process/clients/test_edges_of_with.py`, which leaves a real signal pending before each instruction in turn.

That test also hung, once in twenty runs. An interrupt between noting a call as watched and watching it left the withdrawal of an asyncio lock call waiting for ever.
Now no handler can run between the two. `test_an_asyncio_wait_that_was_interrupted_can_be_made_again` shows it on every run.

**What didn't work.** Opening the scope inside the generator's `try` closed it only once the traceback had gone.

**Cost and limits.** None is known in speed. A second interrupt in the microseconds of the second try still leaves the thing open. `ExitStack` has edges of its own, which no context manager can mend.
