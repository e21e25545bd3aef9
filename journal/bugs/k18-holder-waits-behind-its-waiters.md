# A lock's holder queued for a turn behind all who wanted its lock

**Found by** the tester of stress.

**How it showed.** With 1,500 processes asking for its lock, the holder's last few milliseconds of work took 11 to 19 s.

**Cause.** Its run had lost once, and its claim went to the back of a line in which each rival spent a turn learning that the lock was taken.

**Fix.** [Those rivals no longer stand in the line](lock-timeout-starts-after-queue.md).

**Tests.** `ClaimsTest.ACrowdOfRunsHearsAtOnceOfALongHeldLockAndItsHolderIsNext`.

**Cost.** As there.

**Left.** A holder still waits its turn behind claims that don't want its lock, or are not those of runs.
