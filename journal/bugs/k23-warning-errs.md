# The warning of a dead holder errs in two rare ways

**Found by** the developers of early grants, who put both in the manual. [The forgotten warning](k23-warning-forgotten.md) was another bug.

The warning is there to say that work under the lock may be half done. Neither error hides such work, and neither touches who holds a lock. The specification asks for no warning at all.

**A warning with no cause.** The first in line at a change of leader expires before it repeats its call. The next holder is warned, though that session may never have had the lock.
The lost leader may or may not have told it, and the survivors hold the same in both cases. If it was told, it may have begun work outside Larch, so to warn is the safe answer. It costs one needless inspection.
`EarlyGrant.TheNextHolderHearsOfAnHeirThatExpiredBeforeTheLogHadItsGrant` shows the case in which the warning is due.

**No warning, though the last holder expired.** It sent its unlock, the next was told at once, the leader was lost, and it expired before it could [repeat the unlock](k22-refused-unlock-freed-lock.md).
When the grant was told it had not expired. It had let go of its own will, and each of its earlier calls had applied or was in escrow. So the grant was true, and nothing is half done.

**Not changed.** Both would go if every grant waited for its commit, which would add a commit to each turn of a hot lock. Even then a session that dies before its grant arrives causes a needless warning.
