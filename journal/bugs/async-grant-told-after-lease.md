# `AsyncClient` told of a grant before `on_state` doubted its lease

**Found by** the tester of the fixes to `AsyncClient`. A set and a lock were answered together, and the set's callback took 13 s. The lock's then got `ok` while a rival held the name, and `on_state` had last said `live`.

**Cause.** A session reported its state once in a turn, and then handed over replies of any age. [The earlier fix](async-covered-lock-after-expiry.md) reached only covered locks.

**Fix.** [A slow callback ends the turn](short-callbacks-expire-sessions.md), and the next begins with the report. A turn's 50 ms are less than the margin by which a session doubts early.
The result is still `ok`, since the lock was granted. The blocking client [had the same fault](submit-grant-told-after-lease.md).

**Test.** `Callbacks.DoubtIsReportedBeforeAGrantThatWaitedBehindASlowCallback`.
