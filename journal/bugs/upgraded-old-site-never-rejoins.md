# An upgraded server never rejoined a promoted site of 0.8.0

**Found by** the fourth tester of the fixes to sites.

**How it showed.** It started again and again, and listed nothing.

**Cause.** [My own fix](late-list-names-survivors.md) expected a refusal of its new verb. 0.8.0 hangs up instead.

**Fix.** It first reads the leader's newest format from its status.

**Tests.** `AReturningServerAsksAnEarlierReleaseForNoLastCalls`.

**Cost.** One more call.
