# After a failover, a waiter still got a lock that had been forbidden

**Found by** the tester of the fixes to rights.

**How it showed.** A waiter's agent was paused, the leader died, and `larch rights` returned. The holder then unlocked, and the waiter got the lock.

**Cause.** `ReturnWaits` must leave a wait that the old leader may have granted early. I had counted such a wait as a lock already held, but an operator can't tell the two apart.

**Fix.** The command returns only once no such wait is left. Each ends when its agent is heard, when it is granted, or when its session expires.

**Tests.** `NarrowedRights.AreNotInForceWhileAnEarlierLeaderMayHaveGrantedAWait`.

**Cost.** Just after a failover, with an agent silent, `larch rights` and `larch revoke` can take 10 s.
