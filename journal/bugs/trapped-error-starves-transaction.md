# A transaction that trapped `GVUNDEF` restarted without end

**Found by** the tester of M's scratch globals and transactions.

**How it showed.** It gave up after 200 tries beside one writer. A file needed four.

**Cause.** The check before a `GVUNDEF` was an empty commit, and any commit ended the session's turn.

**Fix.** That check has gone, since [reads are checked as they are made](rollback-acts-on-torn-reads.md). Every check in mid-try keeps the turn.

**Tests.** `test_a_trapped_error_leaves_a_try_its_turn`.

**Cost.** None. An agent or leader of 0.8.0 still ends the turn at a check.
