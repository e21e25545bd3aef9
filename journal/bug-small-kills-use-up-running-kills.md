# Small kills use up the places for running kills

**Found by** the tester of the bounds on hidden work. It is what remains of [K37](bug-k37-kill-of-merge-source-waits.md), and is still open.

**How it showed.** The disks filled during a merge. A program killed 1,920 charts of 50 nodes in its source, in blocks of 21 to 25. A kill of the whole source then waited for room.

**Cause.** `Merges::make_way` spares whatever a request's budget didn't reach. So each small chart beyond it takes one of the 256 places, though another try would have copied it. No place comes free without room.

**Not tried.** A kill could take over the places of the running kills that it covers, or a small remainder could get `retry`. Both change how entries apply, and need the tree's model to check them.

**Test.** `RunningKills.SmallKillsLeaveAPlaceForALargeOne` is the expected failure.
