# One nearly full disk made a new leader refuse a write

**Open.** **Found by** the story of [the starved leader's heir](starved-leader-picks-unfit-heir.md), in 3 seeds of 40. It was not tried on real processes.

**How it showed.** One of three voters was nearly full. Just after a handover, an increment failed as `unavailable`, though the other two had room.

**Cause.** The full voter answered the new leader first. The other had not answered yet, and so counted as silent, although a voter that falls silent later gets a second's grace.

**Tried, and undone.** That second also ran from the election. The tester of that fix then showed that a new leader counts a dead voter as having room, and takes all that heavy writers can send. One crash of the leader filled a nearly full voter's reserve, which stopped the cluster. A refusal is safe to repeat, so that was worse. Holding the writes back for that second has not been tried.

**Tests.** `Space.KnownIssueANewLeaderGivesASlowVoterTimeToSayThatItHasRoom` is the expected failure. The story now accepts that refusal throughout its first 6 s.
