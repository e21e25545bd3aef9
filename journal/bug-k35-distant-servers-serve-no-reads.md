# Servers that are all far apart serve no reads

**Open.** **Found by** the developers, in their work on [bad links](bad-links.md#a-distant-leader).

**How it shows.** With round trips of about 300 ms between all servers, writes go on, but no read is answered until the links improve. Nothing is lost or stale.
The brief allows delays in overload and failover. This is neither, and a quorum is in touch, so we count it as a bug.

**Cause.** A read needs the leader's lease, which is counted from when a heartbeat was sent. It has run out by the time that the answer is back.

**Test.** `KnownIssuesOfDistance.ServersThatAreAll300MsApartAnswerReads`, an expected failure.

**How it could be fixed.** A leader with no lease notes its commit index as a read arrives, and answers once a quorum has acknowledged a heartbeat that was sent after that. The read must still wait for what is in escrow,
and must grant no cache lease. A leader would then give way for want of a lease only if another could hold one. That is a second path for reads through Raft, the leader and the agents, and was not tried.
A longer lease would only move the limit, and slow every failover.
