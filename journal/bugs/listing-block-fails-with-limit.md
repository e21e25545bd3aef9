# A block that listed 60 children failed with `limit`

**Found by** the tester of the bounds on hidden work. A regression from 0.6.0.

**How it showed.** A block listed 60 children of 1 MiB each, while another session kept incrementing a node below one. From 2 to 24 of 30 blocks raised `LimitExceeded`.

**Cause.** Any write in a condition's span voids its finding. After three more scouts, or if the write comes after the last one, the applying thread tests it under its meter.

**Fix.** The applying thread's refusal is [now `retry`](failover-fails-block-with-limit.md). By itself that would starve the group for as long as the writes go on.
So once writes have overtaken two scouts, `LargeWrites` puts a `Cordon` round the conditions' spans, and new writes there wait until the group is logged.
Safety doesn't rest on that wait: `WriteHistory` notes each logged write inside the cordon, and the findings stand only if the scout set out after the last had applied.
A write waits for only one cordon, so a queue of such groups can't starve it.

A repeated scout now tests every condition. Those that it used to skip weighed nothing, so a write to one of them left any amount to the applying thread.

**Tests.** `HiddenWork.SteadyWritesInTheirRangeOnlyDelayGroups` and `AndAWriteAmongThemThatChangesTheAnswerCounts`. On real servers, 30 of 30 such blocks committed beside a steady writer and a leader's crash, against 27 before.

**Cost.** Those writers wait for about one scout and one commit: at most 59 ms beside a list of 60 MiB, against 14 ms. Such a block takes three scouts. Groups that need a cordon go one at a time.

**Wrong guess.** Those two tests first passed without the cordon, since a quick scout slipped between the writes. They now slow the scouts.

**Rejected.** Lifting the meter after three scouts brings back the stall of every server, for anybody who writes in the range.
