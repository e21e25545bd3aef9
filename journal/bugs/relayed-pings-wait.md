# Through a follower, one program's writes expired its agent's sessions

**Found by** the tester of the replicated core.

**How it showed.** With 10 Mbit/s between the servers, 20 MB of sets went through a follower. 825 of 2,000 raised `Expired`.

**Cause.** A whole attachment had one lane between follower and leader, so its pings waited behind its writes.

**Fix.** A `Relayed` message gets its lane by what it carries. Pings and pongs go with the renewals, and calls have a lane apart from heartbeats and recalls.
A heartbeat can't go with the renewals: if it passed a `Recalled` that ends the lease, the leader would forget a lease that it had just given.
[Small frames](small-writes-starve-pings.md) now wait in those lanes too.

**Test.** `CrowdedLinks.RenewalsPassTheWritesThatAFollowerRelays`.

**Cost.** None known. The follower still takes all that its agents send, up to the connection's 256 MiB.
