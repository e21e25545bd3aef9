# A retried M transaction read half of the last holder's edit under its lock

**Found by** the tester of M.

**How it showed.** With no fault, 17 of 303 transactions that read, locked and read again got a sum that no holder had left, and rolled back on it. A retry that polled a node never saw it change. 0.8.0 did the first too.

**Cause.** A turn brings answers, and begins even if a lock stays busy. The try used those answers however much later it asked.

**Fix.** An awaited try drops them at a `LOCK`, at any other wait, and after 1.5 s.

**Tests.** `test_a_later_try_reads_nothing_from_before_its_lock` and `test_a_later_try_that_polls_a_node_sees_it_change`.

**Cost.** Its later reads of busy nodes take their trips again.
