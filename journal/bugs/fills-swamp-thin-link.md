# The cache's own fetches made tiny calls fail

**Found by** the tester of the replicated core.

**How it showed.** At 1 Mbit/s, 40 gets of a short name fetched 6 MB of charts. 17 failed, and so did a bystander's set.

**Cause.** Nothing tied the ranges that a server sends to the link's pace, and replies must wait behind ranges.

**Fix.** A connection is congested while more waits than 128 KiB and what it has delivered in the last half second. The leader then leases nothing to that agent, for a read or with a grant,
and sends only the answers. A follower whose link to the agent is congested drops the range, and releases it for the agent.

**Not used.** A limit in the agent, which knows only a fetch's budget and not its size. It would have held back small charts on fast links.

**Tests.** `CrowdedLinks.TheCachesRangesLeaveRoomForCalls`, and the same `ThroughAFollower`.

**Cost.** On a fast link that was quiet, a burst of over 128 KiB of ranges in one turn has the rest declined, and fetched at a later miss. Not measured.
