# The reserve doesn't cover what a backup keeps, and is untried at size

**Open.** **Found by** the developers, in [a bulk load onto disks of 25 GB](full-disks.md).

**The load is still owed.** It filled a disk and stopped that server at each start. The fix was tried on disks of 400 and 1,200 MiB. We could not spare three disks of 25 GB, so nothing shows that it holds there.

**How the rest shows.** A backup, or a replica that is being rebuilt, holds a checkpoint on one server. That links to the store's tables, so a table that is replaced meanwhile frees nothing.
A server that is short of space compacts to win room, and so loses it: twelve kills of one node each copy most of a store. That eats the reserve on which kills, locks and reads go on.
No write is lost by it. We showed the copying in the store alone, and did not fill a real server's disk this way.

**Cause.** The store doesn't know which tables a checkpoint keeps.

**Test.** `KnownIssuesOfReserve.AShortDiskDoesNotRewriteTableAfterTableThatABackupKeeps`, an expected failure.

**How it could be fixed.** The store would remember its checkpoints, and put off compactions for kills on a short disk while they keep replaced tables. RocksDB's own compactions can't wait like that.
So a server whose reserve is half gone should also drop its checkpoints, and revoke its oldest walks. Their readers would get `view_lost`.
The catch is a rebuild, which must not be dropped for ever when the cluster needs that replica. It was not tried.
