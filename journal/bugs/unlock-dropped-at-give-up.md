# A timeout dropped an unlock behind another name's lock call

**Found by** a review of the design.

**How it showed.** After a stall of 2 s, a live session kept a lock whose block had ended.

**Cause.** Giving up kept no unlock behind any lock call.

**Fix.** It uses the same test as [a failed lock](scoped-lock-sticks.md) does.

**Test.** `GivingUpKeepsTheUnlockOfAHeldLockBehindAnotherLock`, in `tests/unit/client/queue_test.cpp`, and `QueueModel`, in
`tests/unit/client/queue_model_test.cpp`.

**Cost.** None.
