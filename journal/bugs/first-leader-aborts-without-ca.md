# A server aborted at its first leader if `ca.pem` was unreadable

**Found by** the tester of the fixes to sites.

**How it showed.** The file was away for a moment, as in a renewal, when a running server first heard a leader.

**Cause.** Our fix for second-restore-repeats-fences read the cluster's id from that file on another thread.

**Fix.** The marks' names are made at the start.

**Tests.** `test_a_server_that_is_running_needs_no_authority_to_leave_its_mark`.

**Cost.** None.
