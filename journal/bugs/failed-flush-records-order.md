# Orders were marked as sent, though each write of them had failed

**Found by** a tester of M's runs.

**How it showed.** The receiver on a Unix socket stopped reading. The job got no error, and marked 990 more orders.

**Cause.** The engine was told that held output had been written, and the flush dropped its error. Such a socket still has room, so the next order was held too.

**Fix.** By [one rule](../writes-follow-output.md). A run holds nothing for a local socket. Any other failed flush fails the program's next write, unless an error or an input has come first.

**Tests.** `test_the_write_that_follows_lost_output_fails` and the two after it. The simulator's devices fail, and catch `forget_lost_output`.

A second tester found the same in a bare `TSTART`. That now looks at its device before the flush, and if it has gone, tries again with nothing held.

**Cost.** A report to a local socket takes a trip for each line that follows a set. Three more system calls for a run that holds output for TCP.
