# A handler's read in the conflict's own global dropped the transaction

**Found by** the tester of [the first undoing](restart-in-trap-drops-transaction.md).

**How it showed.** The process crashed, or said "saved" with nothing committed. A file and 0.8.0 run the handler to its end.

**Cause.** Such a read still restarted the try, which the engine doesn't survive there.

**Fix.** No read in a handler restarts.

**Tests.** `test_a_handler_reaches_its_end_though_all_that_it_reads_has_changed` now reads that global too.

**Cost.** [A handler can read a later instant](trap-reads-later-instant.md), as on a file.
