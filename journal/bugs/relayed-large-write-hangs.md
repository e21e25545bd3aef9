# Through a follower, a 2 MB group was never answered

**Found by** the tester of the replicated core.

**How it showed.** With 10 Mbit/s and 100 ms between the servers, the group ended `OutcomeUnknown` after some 30 new attachments.

**Cause.** The agent's heartbeat waited behind the group on the follower. The agent saw no pieces move on its own link, took the leader for silent, and had the group sent again.

**Fix.** Heartbeats [pass calls](relayed-pings-wait.md) on that hop. Their replies must still follow ranges and replies, so while pieces or acknowledgements arrive from the leader,
the follower sends `Alive` to each agent that has waited 200 ms.

**Tests.** `CrowdedLinks.AnAgentWaitsForWhatIsLargeOnItsFollowersLink`, `Relays.AnAgentThatAwaitsItsHeartbeatHearsThatTheLinkMoves`.

**Cost.** A new message, sent only while that link is busy.
