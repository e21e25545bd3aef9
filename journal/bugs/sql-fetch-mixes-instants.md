# A query that was fetched in batches showed half of a transaction

**Found by** a tester of SQL.

**How it showed.** A cursor called a `STABLE` function for each row, and showed an old order beside its new charge.

**Cause.** An instant lasted until the client's next message. Only the scans of one plan shared theirs beyond that, and a function has a plan of its own.

**Fix.** One of PostgreSQL's snapshots has one instant. Its contents repeat, so it is known by its address, and registered so that the address isn't reused. A parallel worker has no way to share it, and is refused.

**Tests.** `test_a_function_in_a_cursor_sees_the_cursors_instant`, and `test_a_parallel_worker_opens_no_view_of_its_own`.

**Cost.** The last snapshot stays registered until the next query of Larch, or the transaction's end.
