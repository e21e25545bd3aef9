# An unlock inside an M transaction lets an update be overwritten (open)

**Found by** the hospital's test with a killed leader, in which a cancellation and a booking both used one audit entry.

**Cause.** As in GT.M, an unlock inside `TSTART` acts at once. A plain program then takes the lock and reads. The transaction commits, rightly, since nothing that it read has been written yet. Then the plain program writes.
The history is serial, but the lock protected nothing. On a file the plain program's read and write are microseconds apart, and here a round trip.

**So far** only the hospital's routines are mended: they keep such locks until after the commit. Real programs, written for engines that put unlocks off, don't.

| Option | Cost |
|---|---|
| Hold unlocks back until the commit, as native blocks do | Differs from a GT.M file, and can deadlock programs that lock in different orders |
| Have the commit take and drop those names, so that it conflicts while another holds one | More restarts on busy headers, and claims don't cover lock names yet |
