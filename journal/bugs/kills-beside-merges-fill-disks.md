# On nearly full disks, small kills in a merge's source fill them

**Still open.**

**Found by** a tester of the core.

**How it showed.** Five merges of 1,000 charts of 400 KB were under way when the disks reached their reserve. The operator killed the charts one by one, as the runbook says. After about 600, servers exited with 74, and again at a restart. One kill of the whole file did no harm.

**Cause.** `Merges::spare` keeps its 256 places for large parts. A part of up to 1,024 nodes is settled, which copies it once for each merge, though the request is marked short of space.

**A lead.** While short of space, hide every kill in a running merge's source, with no limit of places. Or refuse a kill that would copy for more than one merge, and name the destinations, whose kill frees room.

**Test.** `LargeMerge.KnownIssueASmallKillInTheSourceTakesNoRoomOnNearlyFullDisks`, an expected failure.
