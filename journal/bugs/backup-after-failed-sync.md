# A retry after a failed sync trusted the page cache

**Found by** the tester who read the code against outside docs and sources.

**How it showed.** On a thin volume that ran out, a backup failed. The next copied almost nothing and was confirmed, but after a remount its table failed its checksum.

**Cause.** Linux marks pages clean when their write-back fails, and reports that once. `Download` checked the file that it found through the cache, and its second sync wrote nothing.

**Fix.** A file whose write or sync fails is deleted. Since a kill can come first, a file that is found has its cached pages dropped before it is checked. `restore --check`
does the same, and so does the log at a start, for file systems that refuse or ignore `O_DIRECT`. A bad file now stays until its replacement has arrived whole, as earlier backups may need it.

**What failed.** Dropping the pages alone was not enough. On ext4 the read of such a file then gave `EIO`, not zeros, so every retry failed. An unreadable file is now copied again.
Writing found bytes again was rejected, since each incremental backup would rewrite the database.

**Tests.** `BytesThatOnlyTheCacheHoldsAreFetchedAgain`, `AnEntryThatOnlyTheCacheHoldsIsNotRecovered`, `ADamagedFileStaysUntilItHasBeenFetchedAgain` and
`test_a_backup_keeps_no_file_whose_sync_failed`. The first two use a model of the cache, since a real one needs a loop device.

**Cost.** A backup reads the files that it has already from the disk, even if they were cached.
