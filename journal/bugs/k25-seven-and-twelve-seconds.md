# A lease of 10 s, a cut of 7 s, and a lock of 12 s

**Found by** a reading of the history: a test's freeze was cut from 8 s to 7 (90b5969), and the rig lets a dead holder's lock last 12 s.

The specification says that a lock ends only on unlock, or when its session's lease expires after 10 seconds. Both figures follow from such a lease.

**7 s.** A lease runs from its last renewal, and not from the start of a fault. Up to a second of it has gone when a cut begins, and after the cut a client may have to find the leader before it can renew.
The rig allows two seconds for that. No lease of 10 s can outlast every cut of 10 s. A longer lease could, and would keep every dead holder's lock for longer than the specification says.
The 8 s that the process test gave up are still tested, in `Leases.AClientThatIsFrozenFor8SecondsKeepsItsLock`, whose time is exact. A cut of under 7 s that does end a session is a bug, and this entry excuses none.

**12 s.** That is the checker's allowance, `kLongestLease`. It needs one, since it sees only the clients' side and not when a renewal was logged. The product's rule is 10 s from the logged renewal: `Leases.OneEndsExactlyTenSecondsAfterItsRenewal`.
In [the trials of 0.6.0](../past-figures.md#stalls-of-060), 400 locks were free 10.13 s after the last ping.

**What stands.** The 10 s are cluster time, which stands still while no renewal could be logged. So an outage adds its length to a dead holder's lock. Counting it would expire every live session too, since
nobody can tell dead from slow meanwhile, and nobody could be granted the lock until it ends. A lease also runs a little over when hundreds lapse at once.
