# A transaction's unlock freed a lock that was granted after it

**Found by** the tester of the clients.

**How it showed.** A C program pipelined a commit, an unlock of all and a lock. All succeeded, and another session then got the same lock, in 10 of 10 rounds.

**Cause.** A try had four endings. Each sent the held-back unlocks from a callback, to the back of the session's queue.

**Fix.** Every try ends in `Block::finish`, in the place of the step that ends it. If the verdict decides what is unlocked, a turn right behind the commit holds that place, and nothing passes a turn. A place outlasts a timeout too: `Session::give_up_in_place` puts the unlocks among the orphans where they belong. The unlock in `Block::lock` went with the rule that needed it. A block may now lock a name that it has unlocked, since it asks the session which unlocks had anything to unlock.

**Tests.** `BlockEndings.ACommitsUnlockComesBeforeLaterCalls`, `OneThatTimesOutIsToldAtOnceAndKeepsItsPlace` and `AnUnlockOfNothingFreesNoLaterLock`.

**Cost.** Calls pipelined behind a commit wait a trip if it keeps a new lock, frees an earlier one, or was warned. A transaction that only locks and unlocks still sends its unlocks with its commit.
