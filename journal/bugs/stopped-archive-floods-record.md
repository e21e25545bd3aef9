# A stopped archive's restarts pushed the orders off the operators' record

**Found by** a tester of the operator's tools.

**How it showed.** After a forced election the archive exited 1, and its service started it each second. Each start added an order, and the cluster keeps 10,000.

**Cause.** Copies of the log were recorded as orders, which have no limit, and the service couldn't tell a stop for good from a crash.

**Fix.** They are recorded as extracts, which have their own room, and repeat at most once a minute. That also covers an archive that fails for another reason. One that has parted exits 65, which its service doesn't restart.

**Tests.** `test_an_archive_that_has_stopped_does_not_fill_the_operators_record`, and `test_systemd_lets_a_service_keep_its_notes_and_stay_stopped_at_lost_writes`.
