# One lock call froze all three servers

**Found by** the tester of heavy use.

**How it showed.** With 6,000 sessions in the part of C in [the example of a ring](../../docs/locks.md#deadlocks), A's call stopped every write for 7 to 17 s, through 8 to 17 changes of leader.

**Cause.** `untangle_queues` excused one wait, and then searched all the waits again.

**Fix.** In format 5 one search excuses the yielder of every holder that the call waits for, directly or through other holders. Those are the only places where a ring can first leave the holders.

**Tests.** `ManyRings.*` count the steps. `LockModel` now runs in the newest format too, and checks that each excused wait was on a ring and that none is left.

**Cost.** Where rings share waits, one may be excused that the old order would have left in its place. Older entries replay one at a time.

**Wrong guesses.** Excusing only the direct holders' yielders is still quadratic when all the rings pass through one holder. Excusing every reachable wait that yields to a
dependent needs just one search, but lets a wait pass its queue when both only wait for one holder on the ring.
