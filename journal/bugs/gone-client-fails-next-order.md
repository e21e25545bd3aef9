# One client's leaving made the next client's order fail

**Found by** the tester of [the rule of output](../writes-follow-output.md), which caused it.

**How it showed.** A server answered on a Unix socket, and ignored its errors. A client left without waiting. The next client's `SET` raised `INVALID`, and the server died.

**Cause.** A failed flush was owed to the next write, through any `CLOSE` and any input from elsewhere, even if the `WRITE` would have raised nothing.

**Fix.** A run holds nothing for a local socket, so the engine meets the error itself. For other devices, any input ends the debt.

**Tests.** `test_a_local_sockets_error_comes_at_its_write` and `test_but_none_does_after_an_error_or_an_input`.

**Left.** A TCP peer's reset within one commit still fails a write that comes before the next input, even without `IOERROR="TRAP"`.
