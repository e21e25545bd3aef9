# After another thread's transaction, a thread waited for its own lock

**Found by** a tester of the clients.

**How it showed.** A thread held a chart shared. Another took and freed it in a transaction. The first then timed out on a part of that chart.

**Cause.** A block sent its unlocks for whoever ran the commit. They passed for a third party's, which makes the remaining counts nobody's.

**Fix.** A block keeps the holder of each grant and unlock, and sends each unlock for that one.

**Test.** `test_a_transactions_unlocks_are_its_own_threads`, in `tests/process/clients/test_shared_sessions.py`.
