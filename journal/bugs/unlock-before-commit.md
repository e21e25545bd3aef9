# An unlock inside an M transaction let an update be overwritten

**Found by** the hospital's test with a killed leader, in which a cancellation and a booking both used one audit entry. It failed 4 times in 34.

**Cause.** As in GT.M, an unlock inside `TSTART` acted at once. A plain program then took the lock and read. The transaction committed, rightly, since nothing that it read had been written yet. Then the plain program wrote.
The history is serial, but the lock protected nothing. On a file the plain program's read and write are microseconds apart, and here a round trip. FileMan unlocks early, as it was written for engines that put unlocks off.

| Option | Cost |
|---|---|
| Have the hospital's routines keep their locks | Tried first, and wrong: it mended the test and left real programs exposed. Undone. |
| Hold unlocks back until the commit, as native blocks do | Two transactions that lock and unlock the same names in different orders would deadlock, where on a file they never do. |
| Unlock at once, and hold the names again for the commit | Safe, but on a busy header somebody nearly always writes in between, so the try loses. |
| **Hold them back, free them before any wait, and take those again for the commit** | Chosen. It can close no cycle, and a try that never waits loses nothing. |

The library's own holds also swallowed a dead holder's warning. They now pass it on.
