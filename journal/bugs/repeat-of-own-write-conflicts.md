# A transaction conflicted with a late repeat of an earlier write

**Found by** the tester of the record.

**How it showed.** In a cluster with one session, a transaction failed as `conflict` every time that a thawed agent passed on its copy of an earlier set.

**Cause.** The leader counted the logged copy as a write, though the state machine only repeated its reply.

**Fix.** See [conflict-with-own-repeat](conflict-with-own-repeat.md).

**Tests.** `test_a_late_copy_of_its_own_sessions_write_is_no_rival`.

**Cost.** As there.
