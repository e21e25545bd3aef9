# One interrupted backup filled the disk for good

**Found by** the second tester of the operator's tools.

**How it showed.** Every later backup failed for lack of room, and the archive could not run.

**Cause.** Unneeded files were deleted only after a backup that succeeded.

**Fix.** Files that neither a manifest nor the new listing names are deleted before the copy.

**Test.** `test_a_backup_drops_what_an_interrupted_one_left_before_it_copies`.

**Wrong guess.** That `--keep` was enough. The next tester of the tools showed that the archive's own backups have none.

**Cost.** None.
