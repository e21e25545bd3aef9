# A cancel between a grant's arrival and its delivery lost the warning

**Found by** the tester of the fixes to the clients.

**How it showed.** Of thousands of lock calls that were cancelled as their grants came, a few left the next holder unwarned.

**Cause.** The driver lets go of its guard between a reply and its delivery. A cancel there found a call that had its result, and did nothing.

**Fix.** A cancel marks every lock call that has been sent, answered or not.

**Test.** `UnheardWarning.IsPassedOnIfTheCancelCameBetweenTheReplyAndItsDelivery`.

**Cost.** None.
