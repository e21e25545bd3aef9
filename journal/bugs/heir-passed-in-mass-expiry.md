# A newcomer passed an heir in a mass expiry

**Found by** the tester of the state machine.

**How it showed.** The leader and a process with 400 holders crashed, just after a waiter had been told of its grant on `^PAT(7)`. Another session
was then granted `^PAT(7,"ORD")`, and one of two edits was lost.

**Cause.** So many locks are removed in steps. A new call removes those in its own way, which only woke the heir. The call was then judged at once, and a call
yields to no waiter on an ancestor.

**Fix.** At first, such a call got `retry` until the waiters had had their turn. That left a later waiter able to pass an earlier one, so now
[freed locks are in nobody's way](k38-lock-above-expired-locks.md), and an heir is granted as its holder ends.

**Tests.** `FreedWaiters.*`.
