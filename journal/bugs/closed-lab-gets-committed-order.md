# A bare `TSTART` committed an order to a peer that had closed

**Found by** the tester of [the rule of output](../writes-follow-output.md).

**How it showed.** The lab had closed its TCP connection 0.3 s before. Three lines were held, and left in one write, which the kernel took.

**Cause.** Only a run looked for the peer's close before it held output.

**Fix.** Runs and transactions share one test of a device.

**Tests.** `test_a_transaction_holds_nothing_for_a_peer_that_has_closed`.
