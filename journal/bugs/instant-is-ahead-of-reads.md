# An M transaction that began with cached reads saw half of another

**Found by** the tester of the clients and connectors.

**How it showed.** With no fault, up to 7% of awaited tries summed two stocks wrongly, and a `TROLLBACK` acted on that. A commit was always refused. 0.8.0 was torn too.

**Cause.** A cached answer is as of the leader's last *logged* input, and that became the try's instant. A later read from the leader is as of the last *applied* one. So it could miss a write from before the instant, and still pass as unwritten since.

**Fix.** News is dated by the earlier of the two.

**Tests.** `test_cached_reads_hide_no_transfer_that_has_yet_to_apply`.

**Cost.** None.
