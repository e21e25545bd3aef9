# An unfinished promotion stopped the cluster later

**Found by** the tester of sites.

**How it showed.** The standby lost power during its promotion, and the main site resumed. The standby's return fenced
everybody, and the advised `promote` then discarded 50 writes.

**Cause.** A fence outlasts its promotion, and `promote` chose a site by its role.

**Fix.** Messages and agents' news now say whether the sender knows of any vote in a promotion's election. `site resume`
gives the voters a term, by the operator's clock, and every message passes it on. A fence before that term, with no vote
known, fences nobody, and whoever holds it drops it. That is safe since the election needs every heir, and one that has
dropped its fence never votes. A promotion that has finished fences as before, whatever the operator said. When all are
fenced, `promote` picks the site with the newest log.

**Why it is safe,** if the operator's word is true and no `promote` runs meanwhile. Two sites serve only if the heirs
elect. If any server that answers knows of a vote, no server whose log lacks that promotion is resumed: [my first proof
missed that](resume-unfences-the-old-site.md). Otherwise an heir that answers withdraws first, or refuses, which
stops the command: [my second missed that](resume-races-the-heirs.md). The word says that the silent ones have not elected, and are off, and an heir forgets its order as it
starts. After a false word, the old site now needs news of a vote, and not of a mere fence, to stop it. A fenced server
that restarts forgets such news.

**Tests.** `Promotion.ThatNeverFinishedStopsNothingLater` and `Promotion.ThatHasFinishedIsNotCalledOff`.

**Cost.** Two fields in each message between servers.

**Left.** The old fence still stops the cluster, with no loss, if a server or agent of 0.8.0 brings it, or 0.8.0's tool resumed.
