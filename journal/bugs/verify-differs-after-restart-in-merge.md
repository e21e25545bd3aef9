# `verify` blamed a server that restarted during a large merge

**Found by** the tester of the state machine and the store.

**How it showed.** Exit 3, with the restarted server as the odd one, though the trees agreed.

**Cause.** A wanted span that had been served stayed in memory as `{end, end}`. Its row was erased, so a restart made it blank, and the next mark wrote the difference into a row that the digest covers.

**Fix.** `Merges::save` writes every empty span as blank. That is not gated on the format: nothing reads an empty span's ends, and a gate in `save` would make the row depend on whether a commit came just before the raise.

**Test.** `LeaveTheSameRowsOnAServerThatRestartsAfterAKillWasServed`.

**Cost.** None.
