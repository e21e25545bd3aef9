# A second `with` on one grant ran with no lock

**Found by** the tester of the native clients. In 0.6.0 it raised.

**How it showed.** `guard = chart.lock()`, and then `with guard:` in a loop. A rival got the lock during the second turn, whose end unlocked once more.

**Cause.** `node.lock()` had come to return a `Grant`, whose `__enter__` didn't ask whether it was spent.

**Fix.** A second entry raises `Invalid`.

**Test.** `test_a_grant_serves_only_one_with`.

**Cost.** One more look at an attribute.
