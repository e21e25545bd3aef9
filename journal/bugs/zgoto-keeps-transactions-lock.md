# `ZGOTO` out of a transaction left its locks held

**Found by** the tester of M's scratch globals and transactions.

**How it showed.** A trap went to the prompt by `ZGOTO`, and the chart stayed locked for as long as the user sat there.

**Cause.** The library learnt of the engine's own rollbacks only at its next hook. Its list of waits lacked the prompt, output and computing.

**Fix.** The probe finds every call of the engine's rollback and commit, and the library catches up as each returns. The list of waits has gone.

**Tests.** `test_zgoto_frees_a_transactions_locks_at_once`.

**Cost.** None.

YottaDB wasn't at hand, so the probe's new steps have run only on GT.M.
