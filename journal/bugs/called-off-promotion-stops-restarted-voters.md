# A promotion that was called off stopped voters that had all restarted

**Found by** the developer of [calling off](failed-promotion-fences-later.md), who left it as a known issue.

**How it showed.** The standby went off during its promotion, and the main site was resumed. After a power cut there, the
standby's old fence stopped everything until another `site resume`. Nothing was lost.

**Cause.** Only memory held the term before which promotions are called off.

**Fix.** It is stored beside the server's term and vote.

**Tests.** `Promotion.StaysCalledOffWhenAllVotersRestart`, which also promotes the standby afterwards.

**Cost.** About 8 bytes for each sync of the log, in a cluster that has ever been resumed.
