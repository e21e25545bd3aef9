# The archive has a gap after a long absence

**Found by** the developers of [the archive](../log-archive.md), who chose it and put it in the manual.

**How it shows.** The servers drop log that a stopped archiver lacks once there is 4 GiB of it, or their disks are nearly full. The moments from there to the next backup can't be restored.

**Why no promise is broken.** The specification asks for no archive. Every write is still in the cluster, and in the backup that the archiver takes on its return. The gap is never hidden: an alert fires while the archive is behind,
the archiver logs the gap, and a restore into it is refused. `LogArchive.AGapIsNeverCrossed` and `tests/process/test_archive.py` show the last two.

**Some bound is unavoidable.** Disks are finite, so with the archiver away for long enough the servers must drop log or refuse writes. Refusing would let the crash of one machine, the archive's, stop every clinic.
The bound could be higher, but a server reads its whole log as it starts.

**What stands.** Up to eight folders may follow one cluster, so a site that can't accept a gap should follow from two machines.
