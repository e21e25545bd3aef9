# A transaction whose deposit failed at the promoted site was not listed

**Found by** the tester of the operator's tools. It is a regression: 0.8.0 listed it.

**How it showed.** In 3 + 2 the link broke. One clerk freed a slot, and another booked it through an agent that still reached the second site's keeper. The main site acknowledged both alone, and was lost. The promoted site replayed only the booking, which failed its condition, and no list named it.

**Cause.** That of [lost-transaction-is-not-listed](lost-transaction-is-not-listed.md), whose first fix looked only for a deposed leader.

**Fix.** The same. In format 7 a deposit also confirms no reply, since its client may have heard another ending, and the failure must still be stored when the epoch begins. Before that format, a surviving call that is more than a single update is marked `CHECK`.

**Tests.** `LastCopy.ABookingWhoseDepositFailsAtThePromotedSiteIsListed`, and as a known issue `.ABookingWhoseDepositFailsIsListedBeforeAnUpgradeIsConfirmed`. `LastCalls.NameAFailedDepositThoughTheNextConfirmsIt` has the rule about confirming.

**Cost.** After a failover, a few replies are stored until their session's next call.

**What failed.** That rule at first caught the leader's own confirmations too, which also come by no attachment, so large replies were never dropped. `Replies.*` showed it.
