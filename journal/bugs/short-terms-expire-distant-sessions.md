# A run of short terms expired a distant agent's sessions

**Found by** the tester of the recorded history, as a lead. The simulator showed it.

**How it showed.** Each leader was killed after 0.7 s. An agent 300 ms away each way never got a ping to one in time, and its live sessions lost their locks.

**Cause.** Every term logged its time, and none logged that agent's renewals.

**Fix.** `ShortTerms` adds up the cluster time of successive terms of under 2 s. From 5 s on, a new leader stops cluster time short of any lease's end for its first 2 s. Any leader logs no time until its first entry has applied, for up to those 2 s, since it can't yet know.

**A wrong turn.** At first every new leader held back like that. One ordinary failover could then keep a dead holder's lock for seconds longer.

**What stands.** The sum was not stored until [that kept locks too long](loosened-checks.md). Open: an agent that needs over 2 s to attach and ping is not covered. After a long run only 250 ms of its leases are left then, so its holders expire just as the cluster recovers. Behind a round trip of 500 ms one story met that in 3 seeds of 30, with no cut. `ShortTerms.KnownIssueItOutlastsTheirEnd...` forces it with one of 2 s.

**Tests.** `Leases.TermsTooShortForADistantAgentToRenewInExpireNobody`, and `OneChangeOfLeaderJustBeforeALeaseEndsDoesNotPutThatOff` for the wrong turn.

**Cost.** While such a run lasts, a dead holder keeps its locks, and once its lease is nearly over lock timeouts wait too, as they do without a leader.

That stop [is now a slowing](dead-lock-outlasts-failovers.md), so that it ends.

**Since 0.10.0** no time is slowed, and [a new leader gives every lease 5 s](../leases-at-a-new-leader.md). No far holder's case is left open.
