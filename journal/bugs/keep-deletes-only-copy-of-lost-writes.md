# `--keep` deleted the only copy of lost writes

**Found by** the tester of the manual's cautions.

**How it showed.** After a forced election, two nightly backups exited 0, and the lost write could no longer be
recovered or listed.

**Cause.** `--keep` counted the backups of two histories as one series.

**Fix.** It deletes nothing, and exits 1 after its backup, if the log or any backup may hold lost writes. The signs are
the archive's mark, a later backup with less log, another fingerprint in the cluster's log, and an epoch that began
before that entry. So it needs no running archive. `history` says when the archive has stopped.

**Tests.** `test_keep_deletes_nothing_from_a_folder_that_has_lost_writes` and `Parting.*`.

**Cost.** Such a folder grows until it is moved aside. Servers that went back to old disks begin no epoch. If no archive
noticed, and their log outgrew the folder's before the next backup, that shows only while they keep that part of the
log.
