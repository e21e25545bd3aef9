# One backup as root broke the service's backups

**Found by** the second tester of the operator's tools.

**How it showed.** Each later night exited 1, and nothing was pruned.

**Cause.** Root's files were for root alone.

**Fix.** In another user's folder, root reads and makes files as that user. Changing their owner afterwards was rejected: root would follow that user's links, and a kill would leave root's files. `--follow` refuses, as it must go on reading its certificates.

**Test.** `test_root_leaves_another_users_backups_to_that_user`.

**Cost.** None.
