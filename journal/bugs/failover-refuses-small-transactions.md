# A failover failed small transactions as conflicts

**Found by** the tester of the record.

**How it showed.** The leader was killed while 300 transactions of 100 reads were open. 235 failed as `conflict`, though nobody wrote their nodes.

**Cause.** They all sent their proofs at once, and the new leader refused those that it had no room for.

**Fix.** See [crowd-conflicts-after-handover](crowd-conflicts-after-handover.md).

**Tests.** `Rivals.LongProofsWaitForRoom`.

**Cost.** As there.
