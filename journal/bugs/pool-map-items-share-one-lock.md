# The items of `ThreadPool.map` count as one holder

**Found by** the tester of the fixes to shared sessions.

**How it showed.** Five of 40 items were granted one exclusive lock.

**Cause.** `map` runs several in one job, from C, with nothing on the stack that tells them apart.

**Fix.** None yet. A marker in each item's frame would show in its `locals()`.

**Test.** The expected failure `test_so_is_each_item_of_a_thread_pools_map`, in `tests/process/clients/test_shared_sessions.py`.
