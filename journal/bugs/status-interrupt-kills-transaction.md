# An interrupt that only looked at a node failed its transaction

**Found by** the tester of the fixes to M, which had caused it.

**How it showed.** The program got `CONFLICT` where a file restarts. So did ordinary code after a `$ZTIMEOUT` vector.

**Cause.** A handler's read raised that if no answer of the try's instant could be had.

**Fix.** No read in a handler is checked: see [the undoing](restart-in-trap-drops-transaction.md).

**Tests.** `test_a_handler_reaches_its_end_though_all_that_it_reads_has_changed`.

**Cost.** [A handler can read a later instant](trap-reads-later-instant.md), as on a file.
