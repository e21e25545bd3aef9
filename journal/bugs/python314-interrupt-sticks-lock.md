# On Python 3.14, an interrupt as a lock's `with` began left the lock held

**Found by** the tester of the native clients.

**How it showed.** In a loop of `with db.lock(...)`, 5 interrupts of 42 left the lock held.

**Cause.** 3.14 runs signal handlers after `__enter__`, before the block is protected. By then the grant no longer gave itself back when dropped. From 3.12, `with db.lock(...) or ...` was not recognized either.

**Fix.** A grant stays ready to give itself back until `__exit__`. The newer forms of `or` are known.

**Test.** `test_a_lock_is_given_back_once` shows it on those versions. CI has only Python 3.11, where it passed before too.

**Cost.** None.
