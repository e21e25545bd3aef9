# A trapped write used up the error of lost output

**Found by** the tester of [the rule of output](../writes-follow-output.md).

**How it showed.** An order went to a Unix socket whose reader had just stopped. A counter that swallows its errors got the `INVALID`, and the order was then marked.

**Cause.** The error came at the next write, which may be under another trap than the `WRITE`.

**Fix.** A run holds nothing for a local socket, so its error comes at the `WRITE`.

**Tests.** `test_a_local_sockets_error_comes_at_its_write`.

**Left.** On a pipe or TCP such a trap can still take that error. The reader then looks like one that left without reading, which a file would record too.
