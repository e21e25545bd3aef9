# A log that didn't block lost its lines

**Found by** a tester of other sites' set-ups.

**How it showed.** An agent whose standard error was a full pipe with `O_NONBLOCK` never logged a line, nor counted any. `larch extract` into such a pipe failed.

**Cause.** Any process that shares a pipe can set that flag, and `EAGAIN` was taken for a failure.

**Fix.** `write_all` waits for room. The log and the commands' standard output both use it.

**Tests.** `test_a_log_that_does_not_block_loses_no_line`, `test_nor_does_a_commands_output`.

**What a new tester broke.** Input had the same fault, and now waits too: `test_nor_does_its_input`. Output to a *terminal* that another program has left non-blocking can still fail, with a clear error.
