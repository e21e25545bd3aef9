# A follower that kept `--reopen` undid writes after the real switch

**Found by** the tester of the fixes to moving in.

**How it showed.** 812 acknowledged increments came to 797.

**Cause.** The first form of `--reopen` was standing leave, and such a flag stays in a service's command.

**Fix.** An ended move stays ended. `--reopen` follows on only as `--to-end` does, until anybody else writes.

**Tests.** `test_the_end_can_be_moved_on_until_the_cluster_is_written_to`.

**Cost.** A reopened move reads its own changes back. After a write to the cluster, the site must move in anew.
