# A node that was rewritten after a change of leader went unnoticed

**Found by** the tester of the replicated core.

**How it showed.** A transaction read a node. After `larch member transfer`, another session changed it and changed it back, and the transaction committed.

**Cause.** For reads of an earlier term, the leader didn't ask even its own writes.

**Fix.** See [handover-hides-rewritten-read](handover-hides-rewritten-read.md).

**Tests.** `test_a_rewritten_read_conflicts_around_a_handover`.

**Cost.** As there.
