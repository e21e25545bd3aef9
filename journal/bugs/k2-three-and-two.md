# A minority is promoted past a silent majority that was promoted

**Found by** the second tester of the fixes to sites.

**How it showed.** In 3 + 2, main is promoted while the other site is off. Main goes off, and the other site is promoted. `promote` then exits 0 on a plain `yes`, and the writes made since the first promotion are gone.

**Cause.** `sites_in_doubt` passes over a site that has most of the votes.

**Fix.** The first promotion is refused: the site with most of the votes is promoted only while every store of the other
sites answers. So they are fenced, and [their own promotion then needs the word](../promotion.md#passing-silence).

**Tests.** `LastCopy.AMinorityIsNotPromotedPastASilentMajorityThatWas`.

**Cost.** After a power cut with the second site lost, the majority needs `site resume`, a forced election and
`member set`, or that site's servers on empty folders.

**The tester's script can no longer set its scene,** since it insists on that first promotion. The other choice was to
ask for the word at the second. That would refuse every promotion after a power cut, as in
[another tester's script](list-names-surviving-writes.md), whose heirs have the same disks and hear the same silence.

**What stays.** A majority can go on alone without any promotion, as a main site does beside its standby. Promoting the
other site then loses those writes on a plain `yes`. The command says so, with the time, and they are listed.
