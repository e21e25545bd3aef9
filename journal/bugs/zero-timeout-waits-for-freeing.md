# A lock call with a zero timeout waited for seconds

**Found by** the tester of the fixes to a session's order. It came with [the fix of the passed heir](heir-passed-in-mass-expiry.md), and was never released.

**How it showed.** Jobs with 285,000 locks under `^PAT` closed while a report waited for `^PAT`. A try of `^PAT(9999)` was refused only after 2.5 s.

**Cause.** A call that would pass a waiter whom freed locks hold up got `retry`, whatever its timeout, until they were all removed.

**Fix.** [Freed locks are now in nobody's way](k38-lock-above-expired-locks.md), which replaced this first fix and its cost. With a zero timeout, the table worked out whether the waiter would be a holder by now: no earlier wait and no live session is in its way.
If so, the call is refused at once. If not, it is judged as usual. The search goes by sessions, since the locks may be very many.

**Tests.** `FreedWaiters.AZeroTimeoutIsRefusedAtOnceBehindSuchAWaiter` and the two after it.

**Cost.** For such a call, one look-up for each session with locks and each name of those waiters. So if they have over 16 names in all, it still gets `retry`.

**Rejected.** Refusing every such call is simpler. But where a live holder blocks the waiter too, the call would fail only because of freed locks.
