# A follower never caught up after a copy replaced its damaged store

**Cause.** A damaged store is copied while the log goes on, and the copy may end after the log does. The log then starts again there, and the follower refuses an entry that it had accepted.
The leader took such a refusal for an old one. Usually its next entries drew another. But if the follower's disk had been slow, the window was full, and nothing more was sent for the rest of the term.
The simulator met this in 5 of 17,889 seeds.

**Fix.** A refusal is news if its hint lies after all that was accepted.

**Test.** `Snapshots.AFollowerWhoseCopyPassesItsLogGoesOnThoughItsWindowWasFull`.
