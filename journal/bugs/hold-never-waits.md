# After 64 locks, `hold` never waited

**Found by** the tester of the clients.

**How it showed.** A transaction locked 64 charts and held a busy ward. It used its 100 tries in under 3 s.

**Cause.** `hold` took a real lock only if the claim had found the name taken, and a claim has only 64 names.

**Fix.** Once a commit has found a name taken, later tries really lock each held name that their claim doesn't cover.

**Tests.** `BlockEndings.AHoldThatNoClaimCoversIsLockedOnceItsCommitHasMetAHolder`.

**Cost.** A trip for each such `hold`.
