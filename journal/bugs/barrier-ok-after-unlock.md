# After an unlock, a barrier said that a dropped write was saved

**Found by** the tester of the fixes to a session's order.

**How it showed.** In C, a barrier gave `outcome_unknown`, the program unlocked, and the next barrier gave `LARCH_OK` for a set that was
never sent.

**Cause.** [An earlier fix](barrier-says-unapplied.md) forgot every failure behind a barrier that gave up, at the next write or unlock
of a scope.

**Fix.** New work forgets only the failures that the program has taken from their calls, and an unlock is not new work.

**Test.** `AfterABarrierGaveUpNewWorkHides...`, in `tests/unit/client/queue_test.cpp`.

**Cost.** A handle that is kept across an outage reports an unread failure at its next barrier, though later writes applied. The header
promises that.
