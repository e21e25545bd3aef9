# The single file made a deadlock

**Symptom.** An M program that takes its locks in a sound order got `DEADLOCK` after 10 s.

**Cause.** A process queued for `^%LarchSingleFile` with a lock that it had taken before its first read. The one in front then asked for that lock.

**Fix.** With any lock in hand, a process waits there for only 2 s. Giving up when told of a deadlock would not do, since only the last to ask is told, and that may be a third process.
A `LOCK` with a timeout under 2 s can still fail for such a cycle.

[VistA's forced crowd](../failovers-under-contention.md) made 21 cancellations before and 22 after, with medians of 61 and 68 s. That is one run of each, side by side on a busy machine.

**Since then** the lock [has been taken out](../failovers-under-contention.md#why-the-lock-was-taken-out), and such cycles with it.
