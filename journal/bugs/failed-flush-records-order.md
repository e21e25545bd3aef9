# Orders were marked as sent, though each write of them had failed

**Found by** a tester of M's runs.

**How it showed.** The receiver on a Unix socket stopped reading. The job got no error, and marked 990 more orders.

**Cause.** The engine was told that held output had been written, and the flush dropped its error. Such a socket still has room, so the next order was held too.

**Fix.** By [one rule](../writes-follow-output.md). A failed flush fails the program's next write, unless the device has told the program by then. An empty `send` finds a reader that has stopped, so nothing is held for it.

**Tests.** `test_the_write_that_follows_lost_output_fails` and the two after it. The simulator's devices fail, and catch `forget_lost_output`.

A second tester found the same in a bare `TSTART`, whose `TCOMMIT` now fails.

**Cost.** Three more system calls for a run that holds output for a socket.
