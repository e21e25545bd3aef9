# A transfer that couldn't finish was never given up

**Found by** three testers, who read it in the code. The simulator showed it.

**How it showed.** While no follower could take over, the leader stopped its log again and again, and granted no cache lease. When one could, however much later, the lead moved unasked.

**Cause.** A transfer logs that no cache has a lease, so that the next leader need not wait. Nothing could take that back.

**Fix.** After 5 s the leader logs an entry without that flag. Once it has applied, every later leader has it, and leases are granted again.

**A wrong turn.** The wire's `transfer` without an `id` is answered yes as it begins, and the simulator caught us giving such a one up. That one still goes on until it succeeds. Our own tools always name a server, and ask again while they wait.

**Tests.** `HopelessTransfer.*`.

**Cost.** The leader still lists the ranges that the transfer took back, until a write meets them or the agent detaches. They count towards that agent's limit.
