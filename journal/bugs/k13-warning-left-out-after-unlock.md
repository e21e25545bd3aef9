# `after_expiry` may be left out if the holder had sent its unlock

**Found by** the reader of the promises, as a promise that had been weakened.

**How it shows.** A leader tells the next waiter as the unlock arrives. That leader is lost with the unlock, and the holder dies before it can repeat it. The log then frees the lock by expiry, but the waiter has already had a grant with no warning.

**Why nothing is lost.** The warning says that work under the lock may be half done. `EarlyGrants::heir_after` tells a waiter only if all of these hold:

- The request is an unlock of that lock's last count, and frees nothing else. So the program itself had declared its work done.
- Each earlier call of that session has applied, or is in escrow, which the next leader logs before any time passes. So none of that work can be missing, and no later call can pass the unlock.
- No older warning stands on the name, and the holder has no other lock that overlaps it. So only this holder's warning for this lock is left out. Its other locks still leave theirs.

So the waiter finds the data, and gets the grant, that it would if the unlock had committed and the holder had died a moment later. No release warns then. Two things differ: the holder [is told `expired`](k22-refused-unlock-freed-lock.md) for its unlock, and the waiter's writes wait for that expiry.

**The stronger promise** would make every hand-over wait for a commit, and its one gain would be a warning with nothing to repair. The behaviour is [as old as early grants](k23-warning-errs.md). Only the manual's sentence had been dropped for a while.

**Tests.** `ToldHandover.TheSetOutlivesAnUnlockThatIsLostWithItsLeaderAndItsHolder` is this very case, with the holder's last write only in escrow. It checks the data, and not the warning.
