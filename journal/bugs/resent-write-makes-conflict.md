# A resent write failed a transaction as a conflict

**Found by** the tester of the native clients.

**How it showed.** The only session's transaction conflicted in 4 of 4 rounds, when a paused agent resumed after its read. That probably explains the rare conflicts, with no rival, that the fault rig had seen.

**Cause.** The leader counted the logged copy as a write, though the state machine only repeated its reply.

**Fix.** See [conflict-with-own-repeat](conflict-with-own-repeat.md).

**Tests.** `test_a_late_copy_of_its_own_sessions_write_is_no_rival`.

**Cost.** As there.
