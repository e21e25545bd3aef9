# An `$ETRAP` that read its log's counter died

**Found by** the tester of the fixes to M, which had caused it.

**How it showed.** `CONFLICT` broke it off before its `TROLLBACK`, and nothing was logged.

**Cause.** An error with `$ECODE` set unwinds past the trap. I had expected it to enter the trap again.

**Fix.** No read in a handler is checked: see [the undoing](restart-in-trap-drops-transaction.md).

**Tests.** `test_a_handler_reaches_its_end_though_all_that_it_reads_has_changed`.

**Cost.** [A handler can read a later instant](trap-reads-later-instant.md), as on a file.
