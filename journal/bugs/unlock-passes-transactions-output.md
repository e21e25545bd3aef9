# In a bare `TSTART`, an unlock passed the output before it

**Found by** the tester of [the rule of output](../writes-follow-output.md).

**How it showed.** Two jobs printed to one pipe under one lock. The second holder's line came first.

**Cause.** An unlock was kept to the commit only after an update.

**Fix.** Held output counts as an update for that. It leaves before any name that the transaction has kept, also at a rollback or in a long wait for a lock.

**Tests.** `test_a_transactions_unlock_follows_its_output`.
