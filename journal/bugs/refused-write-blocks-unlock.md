# A write that waited for room kept its session's lock

**Found by** the tester of the fixes to a session's order. It came with [the fix of a write that was refused unheard](k24-write-refused-next-applies.md), and was never released.

**How it showed.** On nearly full disks, a set under a lock ended as `outcome_unknown`. The unlock and the close timed out too, and 25 s later the lock was still held.

**Cause.** The library sent the write again until there was room, let nothing pass it, and renewed the lease meanwhile.

**Fix.** When the write has been refused a second time, and a close or an unlock that has timed out stands behind it, the library drops the write and ends the session.
The lease then frees the locks, and their next holders are warned. A lock call that was pipelined behind the write and failed no longer ends the session, since it changed nothing.

**Tests.** `RefusedUnheard.*`.

**The checkers.** The earlier fix excused a live session's end whenever any call was pipelined behind such a write. The rig now asks for a call that can have been sent and can have applied,
or an unlock that timed out in a session that had locked, and for disks that were full before the end. The simulator asks for the refusals themselves, and for an error that names them.
A record doesn't say whether a call of unknown outcome applied, so the rig takes it that it may have.

**Cost.** Such a session's locks pass on a lease after its close, not at once. Its reads still wait for the write.

**Rejected.** Sending the unlock or the close without the write would free the lock at once. But its success says that the write applied, and the next holder would get no warning.
