# `hold` still never waited if the try ended in a rollback

**Found by** the tester of the clients' fixes.

**How it showed.** After 64 locks, a function held a busy ward, found it full and gave up. It did that 100 times.

**Cause.** [Only a commit's verdict](hold-never-waits.md) noted that a name was taken.

**Fix.** A check's does too.

**Tests.** `BlockEndings.AHoldThatNoClaimCoversIsLockedOnceItsCommitHasMetAHolder`.

**Cost.** None.
