# In a transaction, a handler can read a later instant than its try had

**Found by** the fixer of [torn reads](rollback-acts-on-torn-reads.md), and two testers of that fix.

**How it showed.** Two stocks always summed to 100. A trap found 150. So did any code after a handled error, and a transaction that an `$ETRAP` began.

**Cause.** `check_reads` checked nothing in an `$ETRAP`. After any error or interrupt it passed news in other globals until the try's end, so as [not to abandon a handler](read-in-trap-restarts-cancelled-order.md).

**Fix.** In part. `Handlers` sees the end of an interrupt's handler by `$ZININTERRUPT`, and of others by a read at a shallower `$ZLEVEL`. From then on reads are checked in full, as are those of a transaction that began in a trap.

**Tests.** `test_a_try_that_has_left_its_handler_restarts_as_any_other`.

**Cost.** None.

**Open.** A handler itself can still read a later instant, as it does on a file. So can the rest of the try after Ctrl-C and its like, a handler's `ZGOTO`, or an error in the `TSTART`'s own frame. A commit still checks it all. `test_a_handler_sees_no_half_of_a_transfer` is an expected failure.

**What failed.** Such a read can only restart, fail or give the later value. I made it restart after a plain error, and raise `CONFLICT` elsewhere. [Both were worse](restart-in-trap-drops-transaction.md), and are undone. A view of each try's instant would give the old value, but every awaited transaction would then open and close views on all replicas. That is untried.
