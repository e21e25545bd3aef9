# A server that restarted while it caught up forgot the forcing

**Found by** the developers, as the price of [an earlier fix](unfinished-forcing-returns.md).

**How it showed.** After `force-verified`, the empty server restarted during its copy of the store. There was no leader until the command was run again.

**Cause.** The forcing was part of the witness, which only a verified server writes.

**Fix.** It is a record of its own in the witness file, which every write of the log renews, with the term, vote, last entry and last deposit of that disk. A start keeps the forcing only if the disk has them all,
and else erases it. The record vouches for nothing, and leaves an older witness as it is.

**Why it can't come back.** A later commit needs one of the forced servers. That one overwrites the record before it votes or acknowledges, and no copy of its folder has the record.
If all the forced processes are left out of a later forcing, by new machines with their ids, they can still elect each other. So can any verified quorum that a forcing leaves out, which is why the command asks that none of them runs.

**Not taken.** A reboot still ends the forcing. After one, nothing tells the disk from an old copy of it.

**Tests.** `Forcing.OutlastsARestartOfTheServerThatCatchesUp` and `test_a_forced_server_may_restart_while_the_empty_one_catches_up`. `Forcing.EndsForGoodWithARestartOnAnotherDisk` and `Forcing.DoesNotComeBackWithACopyOfTheDiskThatCaughtUp` guard the other side.

**Cost.** 56 more bytes are copied and summed after each sync.
