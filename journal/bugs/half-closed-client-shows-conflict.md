# A bare `TSTART` held nothing for a client that had only stopped sending

**Found by** the tester of [a fix](closed-lab-gets-committed-order.md), which caused it.

**How it showed.** A client sent its request as `nc -N` does. At a conflict it was told a bed that was never committed, and the server raised `TRESTNOT`.

**Cause.** A peer's FIN was taken for its close.

**Fix.** Such output is held again. Only its writes, at `TCOMMIT`, show whether the peer has closed.

**Tests.** `test_but_one_that_has_only_stopped_sending_sees_no_lost_try`.
