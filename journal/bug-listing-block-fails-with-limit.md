# A block that listed 60 children failed with `limit`

**Found by** the tester of the bounds on hidden work. A regression from 0.6.0.

**How it showed.** A block listed 60 children of 1 MiB each, while another session kept incrementing a node below one. From 2 to 24 of 30 blocks raised `LimitExceeded`.

**Cause.** Any write in a condition's span voids its finding. After three more scouts, or if the write comes after the last one, the applying thread tests it under its meter.

**Fix, in part.** The refusal is now `unavailable`. [The same refusal after a failover](bug-failover-fails-block-with-limit.md) has the cost and what is still open.

**Test.** `HiddenWork.AConditionOnAListOfChildrenReadsABoundedAmount`.
