# A bare `TSTART` raised `TRESTNOT` though nothing that it read had changed

**Found by** the tester of M at terminals.

**How it showed.** After a `HANG` or an interrupt, a kill of an absent node was enough. So was a set of the same value, or a new leader after 3,000 reads.

**Cause.** Those end the checkpoint, so that no rewind could hide a conflict which had changed no answer.

**Fix.** Such a transaction keeps its answers, in a `ReadLog`. After a conflict it takes a turn, and reads them all again. If each is the same, it goes on with the new reads in place of the old.

**Tests.** `test_a_write_that_changes_no_answer_fails_no_transaction_that_cannot_restart`, and `test_a_new_leader_fails_no_transaction_that_has_read_input`, which was an expected failure.

**Cost.** Up to 64 MiB for an awaited transaction that can't restart. Beyond that, any conflict is an error, as before.

The first version recorded no answers, so all of them agreed. The bug's own case passed, and `test_a_conflict_with_no_list_of_variables_is_an_error_that_leaves_no_update` caught it.
