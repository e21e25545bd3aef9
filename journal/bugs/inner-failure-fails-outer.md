# An inner transaction that failed at its end also failed the outer one

**Found by** the tester of the clients.

**How it showed.** The inner function caught a bad write's error, and the outer one caught the inner's failure. The outer commit failed all the same.

**Cause.** A level's failure was always noted in the level around it, for the sake of programs that don't wait for the step.

**Fix.** It counts there only until the program has taken the step's result. A commit that was made before that still fails.

**Tests.** `test_an_inner_block_that_fails_at_its_end_fails_no_other` and `BlockingClient.ALevelsFailureFailsTheCommitOnlyIfItIsUnread`.

**Cost.** None.
