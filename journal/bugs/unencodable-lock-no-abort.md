# A write applied behind an asyncio lock call that raised `ValueError`

**Found by** the tester of the native clients.

**How it showed.** `gather(db.lock(name), db.set(...))` stored the set with no lock, if the name had half a surrogate pair or the timeout was NaN.

**Cause.** [The fix for refused locks](refused-lock-no-abort.md) knew only `Invalid` and `TypeError`.

**Fix.** Any exception before the library has seen the call queues a lock call that fails in its place.

**Test.** `test_a_write_is_aborted_behind_a_lock_that_python_cannot_convert`.

**Cost.** None.
