# A backup that didn't fit stopped the archive

**Found by** the third tester of the operator's tools.

**How it showed.** The last source became the leader, so the nightly backup was a full one. It filled the disk, and `--follow` exited at each append.

**Cause.** A backup never compared its listing with the free space.

**Fix.** It does, as a rebuild does, and tries the next server, which may be the last source. The archive's own tries grow further apart, since each goes on the operators' record.

**Wrong guess.** That one check would do. The tester of this fix let the log grow during the copy. Each file is now checked, and a backup that runs out deletes what it has copied.

**Tests.** `test_a_backup_gives_its_room_back_if_the_disk_fills_while_it_copies` and `test_a_backup_that_would_fill_its_disk_does_not_begin_and_tries_the_other_servers`.

**Cost.** A backup needs 32 MiB to spare. The archive may wait five minutes between tries.
