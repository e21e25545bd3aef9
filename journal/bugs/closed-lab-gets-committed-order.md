# A bare `TSTART` committed an order to a peer that had closed

**Found by** the tester of [the rule of output](../writes-follow-output.md).

**How it showed.** The lab had closed its TCP connection 0.3 s before. Three lines were held, and left in one write, which the kernel took.

**Cause.** Only a run looked for the peer's close before it held output.

**Fix.** To a peer that has finished sending, the output leaves in the program's own writes while the try can still be rewound. If one fails, the next try meets the error at its `WRITE`.

**Tests.** `test_a_transaction_commits_nothing_for_a_peer_that_has_closed`.
