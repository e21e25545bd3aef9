# A lock on two busy names was never granted

**Found by** the tester of strain.

**How it showed.** Eight M users took turns at each of two names, for 0.3 s. `lock +(^BED(0),^BED(1))` was not granted in 300 s.

**Cause.** A wait that insists stops only later calls, so its try must outlast the queues. But a try was cut off at four times the age of the present holder's lock.

**Fix.** [A try now lasts while the queues move](k20-ancestor-starves.md), for a list of any length.

**Not taken.** A place in every name's queue. A list that waits for one open chart would then stop all its other names for as long, and [that table stalled](../lock-table.md) under crowds of lists.

**Tests.** `LockTurns.ALockOnTwoBusyNamesGetsItsTurn`, and `LockFairness.AListOfAnyLengthWaitsForItsQueuesAboutTwice`, with up to 1,024 names.

**Cost.** The names whose queues drain first stay idle until the last has.
