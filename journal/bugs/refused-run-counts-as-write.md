# A refused run gave its lock's holder a conflict

**How it showed.** Six M processes took a lock inside a bare `TSTART`, beside twelve that made runs under the same lock. Within 20 s four of the six had raised `TRESTNOT`, though nobody had written what they read.

**Cause.** The leader notes a commit's writes as it logs them, but only the state machine finds that a lock is taken.

**Fix.** Such a commit's writes are taken back once it is refused. Until it has applied, a transaction that meets only such writes is tested by value. The same load then raised no error.
Holding that transaction until they have applied would also serve one too large for a proof, but a stream of runs could hold it for ever.

**Test.** `Claims.ACommitThatFindsItsLockTakenGivesTheHolderNoConflict`.
