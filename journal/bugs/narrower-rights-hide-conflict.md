# A transaction committed on an overwritten read once its right to that read had gone

**Found by** the tester of the record.

**How it showed.** Two transactions each gave a dose only if the other had not. One had read 300 kB, and lost the right to read the other's node before its commit. Both committed.

**Cause.** The leader cuts a commit's read spans down to what its agent may read now, so that a conflict tells nothing hidden. Only a proof names the true reads, and a large transaction has none.

**Fix.** Each answer carries a mark of the rights under which it was given, and a commit carries its reads' mark. Leader and keepers refuse it as a conflict under any other rights. That covers a move to another agent too. The servers take the mark out, so it needs no format, but programs, agents and leader must all be new.

**Tests.** `NarrowedRights.ACommitHoldsOnlyUnderThoseThatItReadWith` and `test_a_transaction_fails_if_it_loses_the_right_to_what_it_has_read`.

**Cost.** A few bytes in each commit. A transaction that spanned any change of its own rights ran again, until [a later fix](new-rights-fail-open-transactions.md).

**What was weighed.** The leader alone could doubt reads that are older than the attachment, but that misses a move to an agent that has long been attached.
