# A minority is promoted past a silent majority that was promoted

**Found by** the second tester of the fixes to sites.

**How it showed.** In 3 + 2, main is promoted while the other site is off. Main goes off, and the other site is promoted. `promote` then exits 0 on a plain `yes`, and the writes made since the first promotion are gone.

**Cause.** `sites_in_doubt` passes over a site that has most of the votes.

**Fix.** None yet. Two of the finders' scripts promote past such a site with no separate word, so a fix will outdate them.

**Tests.** `LastCopy.AMinorityIsNotPromotedPastASilentMajorityThatWas`, an expected failure.

**Cost.** None.
