# A revoked agent's deposit applied at the next failover

**Found by** the tester of the record, by reading, and shown by the tester of the fixes to rights.

**How it showed.** A write that only a keeper had received took effect after `larch revoke`, when the leader died.

**Cause.** A change of rights voids earlier deposits, but a revocation was not counted as one.

**Fix.** From format 7 it is.

**Tests.** `Revocation.ADepositFromBeforeItIsNotReplayed`.

**Cost.** Escrow closes for a moment at each revocation.
