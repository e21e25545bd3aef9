# A refused unlock may have freed its lock

**Found by** the fault rig, which reported two holders at once. Its checker was then changed (51a7c6c).

**How it showed.** A leader told the next waiter as an unlock arrived, and was lost before that committed. The old holder was frozen and expired, so its unlock was answered `expired`.
The checker took that for an unlock that was never sent.

**Why no promise is broken.**

- *A lock ends only on unlock or expiry.* It ended on an unlock that its holder had sent.
- *Holders never overlap.* No program can count on a lock between sending its unlock and the reply, since any unlock takes effect at some time in between.
- *Order.* The leader tells the waiter only once each earlier call of the holder has applied or is in escrow. The waiter's own writes wait until the log has the unlock or the expiry.
- *Never half-applied.* `expired` is no retryable refusal, and says that all the session's locks are gone. So no program learns from it that it still holds this one.

**What stands.** The reply says that the unlock did not apply, though the next holder heard of its grant before the expiry, and [without a warning](k23-warning-errs.md). Only a record of both sessions shows that.
The manual says that a lock is gone once its unlock is sent.

**The checker's excuse stays.** It covers only the first call that expiry refuses, if that frees an exclusive lock's last count, and only from when it was sent. Three pairs in `test_checker.py` hold it to that,
from "granted before an unlock that expired" on. `EarlyGrant.ItStandsIfTheOldHolderNeverWakes` tells the story.
