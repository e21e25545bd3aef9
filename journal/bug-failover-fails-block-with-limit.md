# A leader's crash failed a legal block with `limit`

**Found by** the tester of the bounds on hidden work. A regression from 0.6.0.

**How it showed.** A block tested that 20 values of 1 MiB exist, with escrow open. When the leader was killed it raised `LimitExceeded`, which no program retries.

**Cause.** The new leader recovers a deposit with no scout and no findings, so the applying thread tests every condition, and its meter on cursors stopped it at 16 MiB.

**Fix, in part.** That meter now gives `unavailable`, which is retryable. The next try is scouted.

**Tests.** `HiddenWork.ConditionsOfExistenceReadABoundedAmount`. `HiddenWork.ALegalGroupAppliesWithoutFindingsToo` is the expected failure for the rest.

**Cost.** A group that is over a limit on what it reads gets no findings. If it first steps over 16 MiB, it gets `unavailable` at every try, and not `limit`.
The client takes `unavailable` for a full disk if the caller has already timed out: it sends the group again, or ends the session with a message about disk space if a later call has applied.

**Rejected.** `condition_failed` would be a wrong answer. With `retry` the library would try again by itself, but for ever in the case above, at 16 MiB a time on every server.

## Still open

The program sees a refusal where 0.6.0 committed. `retry` would end that, once a scout can log that a group is over a limit.
The tester's scripts for this bug and the listing count any refusal, so they still report both.
