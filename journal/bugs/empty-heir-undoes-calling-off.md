# An empty heir fenced a cluster that had been resumed

**Found by** the third tester of the fixes to sites.

**How it showed.** When the standby returned, nothing served.

**Cause.** [Calling off](failed-promotion-fences-later.md) took a fence on a disk with no term for a finished promotion.

**Fix.** Only a term of that promotion shows that it may have finished.

**Tests.** `Promotion.IsCalledOffForAnEmptyHeirThatLacksAnEarlierOne`.

**Cost.** None.
