# A newcomer passed an heir in a mass expiry

**Found by** the tester of the state machine.

**How it showed.** The leader and a process with 400 holders crashed, just after a waiter had been told of its grant on `^PAT(7)`. Another session
was then granted `^PAT(7,"ORD")`, and one of two edits was lost.

**Cause.** So many locks are removed in steps. A new call removes those in its own way, which only woke the heir. The call was then judged at once, and a call
yields to no waiter on an ancestor.

**Fix.** From format 5, `LockTable::lock` answers `retry` if its removals woke anybody, so they are granted first. It does the same if the first waiter on an
ancestor is held up by a freed lock, since that waiter would have been a holder had the locks gone at once. This covers an expiry, a close and an unlock-all alike.

**Tests.** `FreedWaiters.*`.

**Cost.** A retry of 2 ms or more for such a call, only while freed locks are being removed. [A call with a zero timeout](bug-zero-timeout-waits-for-freeing.md) is spared it.

**Not done.** A call that was already queued on a descendant can still be granted ahead of an ancestor's waiter that several freed locks hold up. That waiter is never an heir, who has
one lock in its way and is woken with it. Mending it would have waits watch something other than their own obstacles, which a restart must rebuild exactly.
`FreedWaiters.NorDoesALaterWaiterOnADescendant` shows it, as an expected failure.
