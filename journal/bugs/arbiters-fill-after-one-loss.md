# With two arbiters, the loss of one voter can stop all growth (open)

**Found by** the third tester of the fixes to sites.

**How it showed.** There was a voter at each of three sites, and arbiters at two. With the third site off, writes were
refused once the arbiters' disks were nearly full. Nothing was lost.

**Cause.** Since [my fix](arbiter-drops-the-third-copy.md), arbiters among five votes keep what three stores don't have.
The silent voter can't be made a replica, since the layout that would leave is not allowed.

**Fix.** None. That fix stays, since the old bug lost writes. Bring the voter back, or replace it.

**Tests.** None.

**Cost.** None.
