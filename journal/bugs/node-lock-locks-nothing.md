# `node.lock()` without `with` was true and locked nothing

**Found by** the tester of the native clients.

**How it showed.** `if node.lock(timeout=5):` ran its body without the lock.

**Cause.** It returned a context manager that did nothing until it was entered.

**Fix.** It locks when it is called, as `db.lock` does. In asyncio it can be awaited, and has no truth value until then.

**Test.** `test_a_nodes_lock_is_true_only_if_it_is_held`, in `tests/process/clients/test_order.py`.

**Cost.** None.
