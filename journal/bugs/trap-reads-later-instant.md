# In a transaction, a handler read a later instant than its try had

**Found by** the fixer of [torn reads](rollback-acts-on-torn-reads.md), and two testers of that fix.

**How it showed.** Two stocks always summed to 100. A trap, or any code after a handled error, found 150.

**Cause.** `check_reads` checked nothing in an `$ETRAP`. After any error or interrupt it passed news in other globals until the try's end, so as [not to abandon a handler](read-in-trap-restarts-cancelled-order.md).

**Fix.** Every read is checked. A lost try that has trapped goes on while what it reads is unchanged since its instant. Otherwise it restarts, unless `Handlers` forbids that: in an `$ETRAP`, where the engine refuses, and in the handler of an event, which the next try wouldn't meet. There the read raises `CONFLICT`, once.

**Tests.** `test_a_try_that_has_left_its_handler_restarts_as_any_other` and `test_a_handler_that_no_restart_may_abandon_gets_an_error_for_half_of_a_transfer`. `test_a_handler_that_logs_is_not_abandoned_for_a_restart` demanded a torn read, and now leaves the log unchanged.

**Cost.** A handler that reads before its `TROLLBACK` can fail, if both that node and an earlier read have changed. A file gives it the later value, or `TPRESTNESTERR`.

**Weighed.** A view of each try's instant would give the old value. But every awaited transaction would then open and close views on all replicas, and an idle user's would pin them.
