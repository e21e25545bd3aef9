# A session that was opening failed if its agent was away for over 10 s

**Found by** the tester of the clients, and the tester of the record.

**How it showed.** `connect(timeout=None)` raised `Expired`, and a starting M process ended.

**Cause.** The opening had applied, its answer was lost, and the session expired. The client took the refusal of its repeat as final.

**Fix.** Such a session has sent nothing, so it takes a new nonce and secret, and opens again.

**Tests.** `SessionLease.OneThatRanOutBeforeItsOpeningWasHeardIsReplaced`.

**Cost.** None.

**What failed.** Seed 137 of the simulator, which took both sessions for one. It now allows a second only if the first has ended and never sent a request.
