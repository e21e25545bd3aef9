# A folder that looked empty was refused for a restore

**Found by** the tester of the fixes to the feed and backups.

**How it showed.** After `rm -r trial/*`, `restore --dir trial` said that it was not empty.

**Cause.** Our fix for second-restore-repeats-fences leaves hidden files there.

**Fix.** They don't count.

**Tests.** `test_a_trials_folder_that_looks_empty_takes_another_restore`.

**Cost.** None.
