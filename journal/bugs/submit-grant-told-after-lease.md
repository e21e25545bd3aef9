# `Session::submit` told of a grant before `on_state` doubted its lease

**Found by** reading, as a lead from [the same bug in `AsyncClient`](async-grant-told-after-lease.md).

**How it showed.** Two results fell due together, and the first callback outlasted the lease. The second then ran while `on_state` had last said `live`.

**Cause.** The client's thread ran results and reports in the order in which they arose.

**Fix.** A report passes the results that are waiting. `closed` keeps its turn, since a program may take it to mean that no callback is left.

**Test.** `BlockingClient.DoubtIsReportedBeforeAResultThatWaitedBehindASlowCallback`.

**Cost.** `expired` may come before the result of an earlier call, as it may with `AsyncClient`.
