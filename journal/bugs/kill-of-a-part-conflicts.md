# A kill of one field conflicted with having seen that its chart exists

**Found by** the simulator, once it demanded a rival for each conflict.

**How it showed.** In 1 of 5,500 seeds, an agent answered an `order` from its cache. The transaction failed for a kill below that child, which had been acknowledged 75 ms before.

**Cause.** Any removal in a subtree that was seen to be occupied counted as a rival. The agent held only another part of it, so its answer bore a date before the kill.

**Fix.** A removal of just a part is a doubt, which the proof settles by value.

**Tests.** `Rivals.AKillInASubtreeThatWasSeenToExistIsOneOnlyIfItLeavesNothing`.

**Cost.** A subtree that is emptied piece by piece, and filled again, is no longer a conflict for such a read.
