# A rebuild used certificate files that the server had refused

**Found by** the tester of the fixes to disks and backups.

**How it showed.** A server logged "keeping the old certificate", and at its next rebuild never caught up, or exited with 74.

**Cause.** Each rebuild read the files anew, with no check of the renewal and no old certificate to keep.

**Fix.** The rebuild shares the server's own `Tls`.

**Test.** `test_a_rebuild_uses_the_certificate_that_the_server_kept`.

**Cost.** None. The archive's own backup still reads the files, and warns and tries again until they are good.
