# After a tarball install, no nightly backup ran

**Found by** the tester of a site's upgrade, FileMan and certificates.

**How it showed.** The manual's cron line named `larch` with no path, and cron looks only in `/usr/bin` and `/bin`. The tarball puts it in `/usr/local/bin`.

**Fix.** The manual's table sets `PATH`, so the same lines serve both packages.

**Test.** `test_the_nightly_backup_finds_the_program_of_either_package`, in `tests/process/operations/test_packages.py`, reads the manual. No test runs cron itself.

**Cost.** A site that installed the tarball must add that line, and the changelog says so.
