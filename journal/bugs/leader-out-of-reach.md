# A leader whose name had moved expired every session

**Found by** the simulator, with seed 3787.

**How it showed.** The leader's name moved to another machine, and its old process went on leading. The agent's connection was then reset, and all its sessions expired.

**Cause.** Raft's connections outlived the name, so nothing deposed the leader. But the agent and the followers' relays dialled the name, and reached the new process, which attaches nobody.
No renewal arrived, and the leader counted the leases down.

**Fix.** A follower whose relay ends before it has attached anybody, or hasn't opened after 3 s, sends `Unreachable` over Raft's connection. After 2 s of those the leader hands over (`ReachWatch`),
and the new term renews every lease. It tries the follower that complained first: the agent reaches that one, so the lead doesn't go back and forth if the fault is the follower's own.

**Tests.** `MovedName.ALeaderWhoseNameLeadsToAnotherProcessCostsNoSession`, `ALeaderWhoseNameLeadsNowhereCostsNoSession` and `TheOldProcessStillVotesForTheSuccessorThatItNeeds` failed without the fix.
`Relays.OnlyAConnectionThatNeverLedToTheLeaderIsAMiss` and `ReachWatch.*` check what must not move the lead.

**What it broke.** The tester of the last fixes kept servers from dialling while every agent could reach the leader. The lead then went to a faulty follower, or round in circles under a packet budget.
An agent that attaches directly now cancels [its own](busy-leader-strands-agent.md) complaints so far (`ReachWatch.NoComplaintMovesTheLeadWhileTheAgentsFindTheirOwnWay`).

**Cost.** One more kind of message. The agent waits about 3 s. A leader that takes no new connections for another reason, such as a firewall, now hands over too, if an agent is waiting.

**What we weighed and dropped.**

| Idea | Why not |
|---|---|
| The follower dials Raft's connection again, so that the leader must prove itself | It learns nothing if the name leads nowhere. With another server down it would stop the cluster, where a handover still has the old process's vote. |
| Complain of a relay that opens and stays silent | That is the real leader, only busy. |
