# A failed transaction kept its lock while the session's next lock call waited

**Found by** the tester of the clients.

**How it showed.** A nested Python block raised, and the program then waited for another lock. That one's holder asked for the transaction's lock, and got `Deadlock`.

**Cause.** The rollback had to wait for its turn, and then put its unlock behind the program's new lock call.

**Fix.** [A try ends in its own place](late-unlock-frees-new-lock.md), and so does an undone level.

**Tests.** `BlockEndings.SoDoesThatOfEveryFailureThatWaitsForItsTurn`.

**Cost.** None of its own.
