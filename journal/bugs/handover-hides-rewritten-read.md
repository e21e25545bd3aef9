# A node that was rewritten before a change of leader went unnoticed

**Found by** the tester of the record.

**How it showed.** A transaction read a node, which another session changed and changed back. After `larch member transfer` it committed. The result was serializable.

**Cause.** Only the leader kept the latest writes, and only for its own term. Its successor compared values.

**Fix.** Every server keeps the writes that it applies (`AppliedWrites`), under the numbers that their leader gave them. The applier counts those from the log, and a leader checks at each batch that the two counts agree. From format 7 the store's bookmark has the count, so a restart in mid-term loses only what came before. A transaction that reads under several leaders now dates each read by its own term.

Reads are still tested by value if the leader has restarted since. So are those that meet a request recovered from escrow, which may have been told, and read, before its place in the log.

**Tests.** `test_a_rewritten_read_conflicts_around_a_handover`, `Rivals.ANewLeaderKnowsOfARewriteUnderTheLast` and the three stories after it. The planted bug `trust_missed_writes` is new.

**Cost.** See [conflict-with-own-repeat](conflict-with-own-repeat.md).
