# A lock's count could pass its limit by 1,024

**Found by** the reviewer of the code and the tester of load.

**How it showed.** The 65,536th lock of one name was granted.

**Cause.** Only the cluster checked the limit, and it doesn't know of covered counts.

**Fix.** The library checks the sum, for a covered lock and for one that it is about to send. The call fails as `limit` in its turn.

**Test.** `test_a_locks_count_stops_at_its_limit`, in `tests/process/clients/test_deferred.py`.

**Cost.** One more look-up for each name of a lock call.
