# A leader's crash failed a legal block with `limit`

**Found by** the tester of the bounds on hidden work. A regression from 0.6.0.

**How it showed.** A block tested that 20 values of 1 MiB exist, with escrow open. When the leader was killed it raised `LimitExceeded`, which no program retries.

**Cause.** The new leader recovers a deposit with no scout and no findings, so the applying thread tests every condition, and its meter on cursors stopped it at 16 MiB.

**Fix.** That meter gives `retry`, so the library sends the group again and the leader scouts it. No program sees it, and `unavailable` again means only full disks or the caller's time.
A group that is over a limit on reading would then be sent for ever, so the scout logs that as a finding (`too_much`). It is void if any condition up to it was written since.
[A cordon](listing-block-fails-with-limit.md) sees to it that a try comes through.

**Tests.** `HiddenWorkInEscrow.ACostlyGroupOutlivesTheLeader` and `HiddenWork.AGroupIsNotOverALimitIf…` in the simulator. `HiddenWork.ALegalGroupWithoutFindingsOnlyWaitsForThem` and `AScoutFindsThatAGroupReadsTooMuch`.

**Cost.** One more try after a failover.

**What failed.** The first fix gave `unavailable`. The manual's retry loop doesn't catch that, and the client took it for a full disk. `condition_failed` would be a wrong answer.
