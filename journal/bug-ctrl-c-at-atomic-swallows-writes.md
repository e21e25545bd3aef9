# An interrupt at the edge of a block left it open (half fixed)

**Found by** the tester of the second fixes to the clients. 0.6.0 has it too.

**How it showed.** After about one interrupt in a thousand, later sets returned and were never stored.

**Cause.** A signal's handler can raise between the steps of a generator that serves as a `with`.

**Fix.** The scope is opened inside its `try`, so no block stays open for good. `test_no_block_stays_open_once_its_interrupt_has_been_handled` shows that, and it costs nothing.

**Open.** An interrupt in `contextlib`'s own frames leaves the generator suspended while the traceback lives, so writes in the `except` are lost. `test_a_write_in_the_handler_of_a_blocks_interrupt_is_stored` is the expected failure.
A native `__enter__` and `__exit__`, as a grant has, should end it. That has not been tried, and nor has `deferred()` been tested for it.
