# A call made after a slow callback gave up at once

**Found by** the tester of the clients and connectors.

**How it showed.** With `give_up_after = 3s`, an increment that was made after 3.5 s of work in a callback ended as `outcome_unknown` in 0 ms.

**Cause.** Its wait was counted from the start of the turn.

**Fix.** It is counted from [the end of the session's callbacks](async-covered-lock-after-expiry.md).

**Test.** `ACallMadeAfterSlowWorkHasItsWholeTimeout`, in `tests/unit/client/callbacks_test.cpp`.

**Cost.** None.
