# A step of the wall clock ended a lock wait

**Found by** the tester of the core, from the code.

**How it showed.** With `give_up_after = 300ms` on a healthy cluster, an untimed lock call ended as `outcome_unknown` when its client's wall clock was set forward.

**Cause.** A step may be a pause, so it is taken off the lease. The wait was measured from the end of that shortened lease.

**Fix.** The wait is measured from where the lease ended before the step.

**Test.** `AStepOfTheWallClockDoesNotEndAnUntimedLockWait`, in `tests/unit/client/leases_and_warnings_test.cpp`.

**Cost.** After a real pause in an outage, such a call can wait up to 10 s longer.
