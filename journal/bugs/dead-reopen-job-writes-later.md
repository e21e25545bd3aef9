# A dead process's edit overwrote a later one at the next failover

**Found by** a tester, from the known issues.

**How it showed.** A machine under `--reopen` died when its commit had reached only a keeper. Thirty seconds and one edit later the leader failed, and the old dose came back.

**Cause.** A keeper holds a deposit for as long as its session lives, and reprieves kept that alive for 15 minutes.

**Fix.** Keepers take no deposits of a session that wants reprieves. That holds for old agents and programs too. To void deposits at each reprieve was refused, since a keeper that lags would drop an answered one. Such a process's writes take a trip more where escrow is open.

**Test.** `ASilentProcessLeavesNoDepositForALaterFailover`, in `tests/sim/scenarios/long_cut_test.cpp`, which catches the planted `keep_deposits_of_reprieved`.
