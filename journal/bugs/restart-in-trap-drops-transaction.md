# Checking a handler's reads crashed it, dropped its transaction, or broke it off

**Found by** the tester of the fixes to M, which had caused it.

**How it showed.** With `$ZTRAP="goto ..."` the process got `SIGSEGV`. After an `$ETRAP` that cleared `$ECODE`, the caller said "saved" for a transaction that was gone. And `CONFLICT` ended a trap that numbered its error, and a transaction whose interrupt only looked at a node.

**Cause.** The engine doesn't survive a restart once a handler has run in the `TSTART`'s own frame. An error in an `$ETRAP` unwinds past it, and a handler that returns can't roll back first.

**Fix.** [That change](trap-reads-later-instant.md) is undone for handlers. At first that brought back a restart for a read in the conflict's own global, and a second tester showed the same crash there. Now no read in a handler restarts.

**Tests.** `test_a_handler_reaches_its_end_though_all_that_it_reads_has_changed`.

**Cost.** The older bug is open again.
