# One nearly full disk made a new leader refuse a write

**Found by** the story of [the starved leader's heir](starved-leader-picks-unfit-heir.md), in 3 seeds of 40. It was not tried on real processes.

**How it showed.** One of three voters was nearly full. Just after a handover, an increment failed as `unavailable`, though the other two had room.

**Cause.** The full voter answered the new leader first. The other had not answered yet, and so counted as silent, although a voter that falls silent later gets a second's grace.

**Fix.** That second now also runs from the election, once the term has its first commit. By then a quorum has told of its disks, so a cluster that is full everywhere still refuses at once.

**Tests.** That story, and `Space.ANewLeaderGivesASlowVoterTimeToSayThatItHasRoom`.

**Cost.** With one voter dead and another nearly full, each election lets the database grow for up to a second.
