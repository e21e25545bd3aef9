# In a crowd, a LOCK of 1 s took 25 s to fail

**Found by** the tester of stress.

**How it showed.** One process held `^LOG(0)`, and a thousand others each gave it a second, meaning to add a record.

**Cause.** Each run assumed the lock, was refused, and queued for a turn on what it had written under it. The real call, and so its timeout, began only after that turn.

**Fix.** A run that already knows that it must await the lock claims no turn. For those that don't know yet, the first turn that finds a lock held for over 300 ms tells every waiting run that names it, and they leave the line.

**Tests.** `RefusedRuns.OneThatMustAwaitItsLockQueuesForNoTurnFirst` and `ClaimsTest.ACrowdOfRunsHearsAtOnceOfALongHeldLockAndItsHolderIsNext`.

**Cost.** What a run did before that lock is tried once more without a turn.

**What I guessed wrongly.** That the leader's part would do. Alone it took the slowest `LOCK` from 25 s to 11 s, since most of those claims named no lock. With both it took 1.3 s.
