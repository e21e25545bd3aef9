# A later outage passes for the clocks' jump ahead

**Found by** a second reader, in the limits of [an earlier fix](overshot-clocks-restore-too-little.md).

**How it showed.** All clocks came up 6 s ahead after an outage. A second outage of 8 s followed, and then they were put right. `--at` a time between the two gave only a warning, and lacked 6 s of acknowledged writes. With no second outage it is refused.

**Cause.** A setback's doubt reached back only to the last silence that is long enough to hold the jump.

**Fix.** It reaches back to the first such silence in the archive. Nothing tells which of them held the jump.

**Test.** `Moments.ALaterOutageDoesNotPassForTheirJump`, which was the expected failure.

**Cost.** After a setback of over 3 s, all times since the archive's first longer outage need `--at-entry`.
