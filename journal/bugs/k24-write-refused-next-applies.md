# A write was refused unheard, and the next one applied

**Found by** the fault rig, whose checker was then loosened to allow it.

**How it showed.** On nearly full disks, `SET ^ARCHIVE(1)` timed out as `outcome_unknown`. The session's `KILL ^ORD(1)` succeeded, and the copy was never made.

**Cause.** The refusal for want of room uses up the write's number. The library dropped the reply, as it does every reply to a caller who has gone.

**Fix.** The library sends such a write again under a new number, every 200 ms until there is room, and sends nothing behind it meanwhile. If a call that was pipelined behind it
has already applied, the order can't be mended. The library then ends the session, so nothing that the program does afterwards applies.

**Tests.** `RefusedUnheard.*`. The simulator demands that such a write comes before all that is sent later. The rig's checker no longer lets a later call succeed past one.
It allows the pipelined case, and the end of that session.

**Cost.** That session waits for room, as one with deferred writes does, [unless it has to free its locks](refused-write-blocks-unlock.md). Unsent calls that have timed out leave one at a time.

**Rejected.** Having the cluster refuse whatever is pipelined behind a refusal would refuse unlocks, and calls that escrow has answered.

**What failed.** The first version lost the write if a later call timed out during the pause, since it had no number then. The simulator found that within 250 seeds.
