# A lock above very many expired locks came late

**Found by** the benchmark of stalls (K38). That a later waiter could pass it was found with [the passed heir](heir-passed-in-mass-expiry.md).

**How it showed.** Above 120,000 long names, a lock was granted 15.4 s after their agent's crash, where the lease is 10 s. Meanwhile a later waiter on a descendant could be granted first.

**Cause.** Freed locks are removed in steps, and stayed in others' way until then.

**Fix.** From format 5 the index overlooks them from the instant that they end, and their waiters are woken then. `HoldSieve` finds a live hold among them in no more steps than there are sessions,
and remembers long searches. `ExpiredHolds` gives the warnings of those that have no mark yet, and keeps their later removal from bringing back a warning that has been taken over.

**Tests.** `FreedWaiters.*`. `MassFreeingReplicas.NoAnswerShowsThatFreedLocksAreStillThere` compares every reply with those of a table that removes locks at once.

**Cost.** Three small tables. Lock calls make a few more look-ups while freed locks remain.

**Rejected.** Removing faster is still linear. Unlinking them all at once would stall everybody when two million expire.
