# A promotion lost an acknowledged transaction, and no list named it

**Found by** the second tester of the fixes to lists. It is a regression: 0.8.0 listed these.

**How it showed.** A cut left the leader with the standby, where it logged rival bookings of one slot. The main site elected, and acknowledged the same calls in the other order. After a promotion, its bookings were neither kept nor listed, 7 times in 7.

**Cause.** Since 9112760a, a list leaves out each call whose number the new history has used. But a deposed leader gives its calls an order of its own, so they can end otherwise.

**Fix.** In part. Unless the old log is known to share the new one's last entries before its epoch, such calls' changes are listed as comments marked `CHECK`, and the heading warns that a retried transaction may have survived.

**Test.** `LastCopy.ACallThatTwoLeadersOrderedIsMarkedForChecking`. The stories still demand that a marked write be kept.

**Cost.** A person must look at the calls that were in flight at the cut.

**Open.** An exact list needs the changes that each call made in the new history. That has no expected failure.

**What failed.** I first marked calls only after seeing two different entries, but either side may have dropped that log. I blamed that for the story's failure too, whose real cause was a link that I had left cut.
