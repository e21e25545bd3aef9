# A called-off heir and the leader answered each other without end

**Found by** the third tester of the fixes to sites.

**How it showed.** An heir on an empty folder stayed fenced, and sent up to 50 MB/s.

**Cause.** [Calling off](failed-promotion-fences-later.md), my own fix, dropped a fence only if the heir's log had the
leader's last promotion. Each side refused the other's refusals.

**Fix.** The heir falls back on the sender's promotion, and no refusal is answered.

**Tests.** `Promotion.IsCalledOffForAnEmptyHeirThatLacksAnEarlierOne`.

**Cost.** None.
