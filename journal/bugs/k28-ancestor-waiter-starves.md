# A waiter on an ancestor can wait for ever

**Found by** the designers of the lock table, who chose it and put it in the manual.

**How it shows.** A call for `^PAT` waits while any chart is locked, and later calls for other charts pass it. If some chart is always locked, it is never granted. `Locks.ARequestPassesAWaiterOnAnAncestor` shows the rule.

**Why no promise is broken.** The specification promises that holders don't overlap and says when a lock ends. It promises no order of grants. No lock is stuck: the waiter is kept out only by locks that are really held
or asked for earlier, is granted once nothing is in its way, and can time out or cancel.

**The other rule is worse.** If later calls queued behind it, one open chart and one report that waits for `^PAT` would stop every other chart. That goes against the aim of the specification's rule that one client's wait must not stall the others on its connection.
Letting the waiter block them only after some time puts that stall off, and doesn't shorten it: it lasts as long as the longest edit.

**What stands.** Give a lock on a busy ancestor a timeout. A report that only needs one instant can use a walk, which takes no lock.
