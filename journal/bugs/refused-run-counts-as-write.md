# A failed write gave others a conflict

**How it showed.** Six M processes took a lock inside a bare `TSTART`, beside twelve that made runs under the same lock. Within 20 s four of the six had raised `TRESTNOT`, though nobody had written what they read.
The first fix covered only commits that found a lock taken. A failed compare-and-set or a wrong guess still did the same.

**Cause.** The leader notes a request's writes as it logs them, but only the state machine tests its locks, guesses and conditions.

**Fix.** Once any such request has failed, the leader takes back its writes, its lock names and the values by which it refuses guesses. Until it has applied, a transaction that meets only such writes is tested by value.
Holding that transaction until they have applied would also serve one too large for a proof, but a stream of runs could hold it for ever. A run is simply refused meanwhile, since nobody sees that.

**Tests.** `Claims.ACommitThatFindsItsLockTakenGivesTheHolderNoConflict` and `Claims.NorDoesAnyOtherWriteThatFailsItsTest`.
