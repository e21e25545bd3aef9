# The upgrade's copy of the backups could be damaged

**Found by** the third tester of the operator's tools.

**How it showed.** 3 of 26 copies refused `--at latest`.

**Cause.** The changelog had the folder copied before the archive was stopped, so `cp` could take a head that was newer than its log.

**Fix.** The step stops the archive first, and the folder's page says so. A copy of a running archive would also lack its last writes.

The finder's script still copies a live folder, and so still gets that error. A restore must give it, since such a copy looks like a log that was cut short. The tester of this change agreed.

**Test.** None, as only the manual changed.

**Cost.** None.
