# A burst of lock calls that passed waiting lists stopped the cluster for minutes

**Found by** the developers, as the rest of [an earlier bug](one-unlock-scans-later-waiters.md). It was taken for a delay until it was measured.

**How it showed.** 3,000 sessions shared `^X`, and 3,000 waited for lists of `^X` and 15 charts. Then the sharers all asked for `^PAT` shared. On real servers a bystander waited 121 s, through 67 changes of leader. No session expired.

**Cause.** A call doesn't yield to a wait for its session's own locks, so each stepped over 45,000 queues, several times. That came before the ration of searches, and was done again after a restart.

**Fix,** in format 5 only. `LockTable::pass_own_waiters` first looks for whom the call yields to, if it keeps anybody waiting.

- That search is charged to the ration, and stops with `retry` after 48 steps if the ration is spent. The ration is tested before the charge, or a long search would put off its own call for ever.
- If a long search finds nobody ahead, the wait is stored as out of turn. That changes no answer, since nobody can join ahead of it, and it never searches again.
- If there is somebody ahead, the wait searches again when it is woken, and that can't be put off. So a call that would pass over 1,024 names then fails with `limit`.

The same crowd now takes 155 s to be served, with no change of leader. The bystander's longest wait was 0.07 s, and 0.6 to 1.1 s with a load of 50 on 32 cores.
Just under the limit, with 3,000 readers that each pass 1,020 names, the unlock that woke those which had queued in 110 s cost it 0.15 s. That cost grows with the number of such readers.

**Tests.** `ReadersPastLists.*`, of which three failed before. The work is now spread out, and is not much less: [that is open](readers-past-lists-take-minutes.md).
As first written, the fix [refused rings](queue-ring-fails-with-limit.md) and [put off tries](try-lock-counts-every-list.md).
Once, `LockModel` was also run with every search counted as long, and agreed.

**Cost.** The new limit. Such a crowd uses up the ration, so other calls that need long searches are put off meanwhile. Each lock call makes one more look for queues.

**What failed.** At one step's price for each queue, the applying thread had no time to spare. A bystander waited 3 s, and the leader changed twice. At four it is half idle.

**Rejected.** Excusing such a call from queue order in place of `limit` would break the rule on who goes first, in silence. Remembering the answer for the next caller helps only if their locks are alike.
