# A late `--since` passed when it couldn't be checked

**Found by** the tester of moving in and disks.

**How it showed.** With an old journal moved away, `--to-end` exited 0 without an update made after the backup.

**Cause.** The check counted "the journals don't reach the backup" as "no update since".

**Fix.** `check_start` now refuses whenever it can't tell, and names every doubt: such journals, a database that can't
be read, or a region that was empty at the backup and has older updates. It checks a region that is added later too.
`--trust-load` is the operator's word that the load is later.

**Tests.** `test_a_late_start_is_refused_though_the_usual_signs_are_missing`.

**Cost.** A site that loads its own snapshot may need `--trust-load`. If MUPIP has never backed it up, or has done so
again since the loaded backup, a late time shows only in `compare`.
