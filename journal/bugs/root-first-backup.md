# Root's first backup blocked the service, or failed

**Found by** the tester of the fixes to the tools.

**How it showed.** Root's backup into the service's empty folder left files for root alone. Under a parent that the service can't enter, it failed.

**Cause.** [The first fix](root-backup-blocks-service.md) looked at the owner of `files` after making it, and gave up root's right to pass through folders.

**Fix.** With no `files` yet, the folder's own owner counts. Root keeps `CAP_DAC_READ_SEARCH`, and only writes as that user.

**Tests.** The two about root in `test_backup_folders.py`.

**Cost.** None.
