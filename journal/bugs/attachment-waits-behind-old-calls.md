# A new attachment waited behind the old one's calls

**Found by** the tester of the fixes to links.

**How it showed.** At 1 Mbit/s the leader changed during a burst of writes, and then changed back. The agent's sessions expired.

**Cause.** `Attach`, `Attached` and `Detached` keep their place among all lanes, and did so by handing all that waited to TCP. That was megabytes of calls or answers which nobody would use, ahead of the next ping.

**Fix.** They drop what waits, as a broken connection would. Only the renewals' lane is sent first. `Directory` has moved into that lane, since it belongs to no attachment.

**Tests.** `CrowdedLinks.ANewAttachmentWaitsForNoCallsOfAnOldOne` and `ANewAttachmentWaitsForNoAnswersOfAnOldOne`, `MultiplexerTest.WhatWaitsAtTheEndOfAnAttachmentIsDroppedButForRenewals`.
The last replaces `NothingCrossesTheEndOfAnAttachment`, which asked for the old call to arrive.

**Cost.** None known.
