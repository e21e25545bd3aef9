# Held output blocked at the commit, with the chart locked

**Found by** the tester of the fixes to M.

**How it showed.** A bare `TSTART` wrote a line and waited 9 s for the chart. Its user pressed Ctrl-S meanwhile. It took the chart, and kept it until Ctrl-Q.

**Cause.** The line was held until the commit, so [nothing tried to write](paused-screen-takes-chart.md) during the wait.

**Fix.** A lock's wait looks whether held output would block. If so, it takes back its call and lets the output out first.

**Tests.** `test_a_waiter_is_passed_over_if_its_held_output_would_block`.

**Cost.** That transaction saves only after Ctrl-Q, and [until a later fix](paused-screen-fails-transaction.md) could no longer hide a conflict.

[Another fix](held-output-blocks-with-earlier-lock.md) covers the locks that it had before.
