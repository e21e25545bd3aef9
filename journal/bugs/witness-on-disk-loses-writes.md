# A witness on a disk vouched for that disk's snapshot

**Found by** the tester of the manual's warnings.

**How it showed.** A volume with both was put back without a reboot, and an old value was served.

**Cause.** Only the boot's id dated the witness.

**Fix.** A witness that is not on tmpfs or ramfs has a mirror in `/dev/shm`, with the checksum of its last record.
Without a matching mirror the server starts as after a reboot.

**Tests.** `AWitnessOnADiskCountsOnlyIfItIsTheLastThatWasWritten`. Tests that copy a machine's memory now copy the
mirror too.

**Cost.** A page of memory for each such witness, until the next reboot. Such a server must be vouched for once, at its
upgrade.

**Rejected.** Refusing such a folder, or never believing it. `/run` is on a disk in many containers, where every restart
would then count as a reboot.
