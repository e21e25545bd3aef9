# An unfinished promotion stops the cluster later (the loss is fixed, the stop is not)

**Found by** the tester of sites.

**How it showed.** The standby lost power during its promotion, and the main site resumed. The standby's return fenced
everybody, and the advised `promote` then discarded 50 writes.

**Cause.** A fence outlasts its promotion, and `promote` chose a site by its role.

**Fix.** When all are fenced, `promote` picks the site with the newest log, and it [refuses any
other](promote-drops-arbiters-log.md).

**Tests.** `Promotion.ThatNeverFinishedStopsNothingLater` expects the stop as a known issue, and no loss.

**Cost.** Until the operator acts nothing serves, and then every session ends.

**Not built.** `site resume` must not overrule a fence, since that promotion may have finished. An heir that restarts
before it has voted could drop its own fence. But other heirs and agents may have passed it on, and recalling that needs
a new record in every message.
