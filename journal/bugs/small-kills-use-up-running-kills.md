# Small kills use up the places for running kills

**Found by** the tester of the bounds on hidden work. It is what remained of [K37](k37-kill-of-merge-source-waits.md).

**How it showed.** The disks filled during a merge. A program killed 1,920 charts of 50 nodes in its source, in blocks of 21 to 25. A kill of the whole source then waited for room.

**Cause.** `Merges::make_way` spared whatever a request's budget didn't reach. So each small chart beyond it took one of the 256 places, though another try would have copied it. No place comes free without room.

**Fix.** `Merges::spare` first measures a part. Only a large one takes a place, and none of it is copied, so the budget goes to the small ones. A kill also takes the places of the running kills that it covers,
so the same kill can no longer fill them either. A `Batch` made its way twice, and the second time must not refuse. Its small kills can now make a large part small, so it keeps the first result.

**Tests.** `RunningKills.*`, and the tree's model. `KilledSource.StaysGoneAfterARestore` was added for a lead, and found nothing.

**Cost.** A group of small kills takes a try for each 1,024 nodes. Measuring reads up to 1 MiB a part, so after 16 large parts a request spares the rest unmeasured, and those may be small.

**Rejected.** One running kill for each source, with marks on the gaps between kills, has no limit on places. But then nothing bounds the seeks of a cursor that passes over them.
