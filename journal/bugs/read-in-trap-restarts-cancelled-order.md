# A read in a handler restarted the transaction, so a cancelled order was filed

**Found by** the tester of the changes to M's transactions and terminals, which had caused it.

**How it showed.** After Ctrl-C, a `$ZTRAP` read a message's text. The handler was abandoned, and the next try committed.

**Cause.** [Checking each read](rollback-acts-on-torn-reads.md) spared only an `$ETRAP` with `$ECODE` set.

**Fix.** After any error or interrupt, the rest of the try restarts at a read only if the conflict is in that read's global, much as on a file.

**Tests.** `test_a_handler_that_logs_is_not_abandoned_for_a_restart`.

**Cost.** Its reads of other globals may then be of a later instant. The commit still checks them.

[A later fix](trap-reads-later-instant.md) ends that with the handler, where its end shows.
