# Without the guards, an interrupt in the wait for an id lets a `LOCK` through

**Found by** a reading of [the fix for ids](port-same-job.md). It repeats every time.

**How it shows.** A process's first reference is `lock +^L`, which another holds. It is interrupted while it waits for its id. Once it has the id, it goes on without the lock.

**Cause.** This is the fault by which an interrupt ends any unguarded wait. GT.M keeps the interrupt pending while the region opens, and cancels the wait as soon as that begins.

**Why no server can mend it.** Under `strace`, that process and one that runs `lock +^L:.001` with no interrupt both send the open, `07 40 01 …`, `09 40` and the urgent byte 1, the last two within a millisecond.
The first deserves an error and the second `$TEST=0`. So the port could answer that cancel with `CANCELLED`, but only at the price of false errors for honest short timeouts.
That was not done, as it would not make an untimed `LOCK` safe: an interrupt a moment later has the same effect. Only the guards do.

**Fix.** [The port is gone](../no-gnp-port.md).
