# An old majority served beside the promoted site

**Found by** the tester of sites.

**How it showed.** In a 3 + 2, the main site restarted cut off, elected a leader, and advised taking the other site's
votes. Both sites then served.

**Cause.** Restarted voters asked only standbys about promotions, since they could not commit without a site of voters.
But they could drop it.

**Fix.** `doubtful_sites` includes any site without which the rest are a quorum, until enough have answered to commit.
So there is no leader to drop it without `larch site resume`.

**Tests.** `LastCopy.AMajorityThatRestartsNeitherElectsNorIsPromotedPastASilentSite`.

**Cost.** That one more command, when a majority restarts while the other site is away.

**Left.** Servers that were removed while they were away can still be promoted, and nobody asks them.
