# A job interrupt during a trap's read killed an M transaction

**Found by** the tester of the connectors. It was never released.

**How it showed.** An `$ETRAP` read a node, and a job interrupt came during that read's check. The transaction ended in `TPRESTNESTERR`. A file commits.

**Cause.** A guarded try is checked even in a handler, since its rewind is unseen. The signal ended the guard in mid-check, so the conflict became a real restart inside the trap.

**Fix.** In a handler, a failed check counts only if the try is still guarded after it. Otherwise the commit meets the conflict.

**Tests.** `test_an_interrupt_in_the_check_of_a_traps_read_restarts_no_trap`.

**Cost.** None.
