# The first `gtm-follow` missed a region that was made anew

**Found by** the tester of moving in and disks.

**How it showed.** `--to-end` exited 0, and the cluster kept that region's old nodes.

**Cause.** Any journal that began at transaction 1 was taken for the region's whole history.

**Fix.** Unless the move began on an empty cluster, each region's journals must go back to `--since`, or the operator
must give `--trust-load`. A closed journal whose database has fewer transactions, or is newer and not journaled, stops
the follower too.

**Tests.** `test_a_region_that_was_made_anew_after_the_backup_is_refused`, and the test after it.

**Cost.** A region that really is new needs that word.
