# `--allow-stale` copied nothing after a power cut

**Found by** the tester of the operator's tools.

**How it showed.** "This server has not yet caught up", from every server.

**Cause.** After a reboot no server is verified until there is a leader, and one that is not verified served no files.

**Fix.** It serves an operator's call that says `stale`. Other backups and rebuilds are still refused, since its store may be of a history that the cluster has left.

**Test.** `test_a_stale_backup_after_a_power_cut_is_taken_and_stays_on_record`.

**Cost.** Such a backup is the store alone, without the log since its last flush.
