# On Python 3.14, an interrupt at `with (grant := db.lock(...)):` left the lock held

**Found by** the tester of the Python client's fixes. python314-interrupt-sticks-lock.md missed it.

**How it showed.** Some interrupts in a hundred left the lock held.

**Cause.** A grant gives itself back when an exception drops it, but the variable kept it alive.

**Fix.** The bound `__exit__`, which only the `with` has, does the same when an exception drops it.

**Tests.** `test_a_named_grant_is_given_back_if_an_interrupt_follows_its_enter`, which raises at that place on any version.

**Cost.** Two small objects for each `with` of a blocking lock.
