# A helper that retried its own block spun for ever

**Found by** a tester.

**How it showed.** Called inside another transaction, it met 7,124 conflicts in 10 s, with no writer at work.

**Cause.** [The check at each read](../blocks-see-one-instant.md) fails a whole try, but the failure looked like the inner level's own.

**Fix.** A level that begins in a torn try fails as `invalid` at its first read. `transact` tries again, and Python's outermost `with` raises `Conflict`.

**Tests.** `test_only_the_outermost_transaction_tries_again`.

**Cost.** C or C++ that drives a block by hand gets that `invalid`, and learns of the conflict when it commits or gives up.
