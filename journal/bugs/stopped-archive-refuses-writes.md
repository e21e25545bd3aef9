# A stopped archive filled small disks until writes were refused

**Found by** the tester of backups.

**How it showed.** With 5 MB of data on disks of 1,500 MiB, six writes failed as "nearly full".

**Cause.** The servers held 4 GiB of log for an archive, and 16 GiB for a slow follower, until the disk was already
short.

**Fix.** Both holds are also bounded by half of what the disk would have beyond its reserve without any log.

**Tests.** `NoMoreLogIsHeldForOthersThanTheDiskHasRoomFor`.

**Cost.** On a small disk, an archive has its gap, and a slow follower needs the kept log or a copy, sooner.
