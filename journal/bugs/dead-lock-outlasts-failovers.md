# A dead holder's lock lasted for as long as leaders kept crashing

**Found by** the checker of the record.

**How it showed.** An M process locked a chart and was killed. Each leader was then killed after 0.7 s of service. The lock was never freed.

**Cause.** [After a run of short terms](short-terms-expire-distant-sessions.md), each leader stopped cluster time just short of a lease's end for 2 s, for the sake of far agents that might not have found it. No leader lasted that long.

**Fix.** In two parts, and neither changes a format.

- Time now runs at a thousandth of its pace there, so a lease's last 250 ms take 250 s of leaders' time. A young leader also logs time sooner, from 10 ms on. With no calls, terms of under one tick had logged none at all.
- An agent's `Attach` names the sessions that have not pinged it for 10 s, and the leader doesn't slow time for those. That covers frozen programs too. The word only takes away the extra time, so a lease still ends by the log alone. It is given only for a client that has said `OnlyAgent`, since any other may be alive behind a far agent.

**What failed.** The first fix held no time back. An agent with no lasting attachment gave its pings to every server, which passed them to each new leader. That freed the lock after 10 s of service. But a tester showed that 12 of 12 live holders then expired, behind a round trip of 480 ms, when no server lived as long as a handshake. Agents of 0.8.0 would send no such pings, and a follower that woke from a pause renewed the dead. It was undone.

**What stands.** Where no agent can speak for the holder, the wait is 260 s of leaders' time, since to the servers a far agent looks just like a dead one. That is so if the agent died too or has restarted, if the program names several agents, if either is of 0.8.0, or if over 256 sessions fell silent together. Each earlier such lease that ends meanwhile can add 250 s, up to 10,000 s in all. One term of 2 s ends all that.

For the same reason, no rule can both bound that wait and keep every live holder whose agent reaches no leader.

**Tests.** `ShortTerms.*`, `VeryShortTerms.*` and `SilentSessions.*`. `KnownStall.TheLockOfAHolderThatDiedWithItsAgentEndsSoonThoughEachTermIsShort` is an expected failure.

**Cost.** A live holder whose agent reaches no leader in 260 s of short terms [now expires](long-crash-loop-expires-far-holders.md). Each term has about seven more entries. An agent keeps a row for each session, which each ping updates.

**Since 0.10.0** no time is slowed, and [a new leader gives every lease 5 s](../leases-at-a-new-leader.md). No far holder's case is left open.
