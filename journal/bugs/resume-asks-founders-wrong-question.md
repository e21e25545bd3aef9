# `site resume` began an empty database beside a replica that it could see

**Found by** the third tester of the fixes to sites.

**How it showed.** Voters that were formed again couldn't reach the standby, but the operator could. The command gave no
warning.

**Cause.** It took the cluster for new only if every server was empty.

**Fix.** It goes by those that wait, and refuses if another has data.

**Tests.** `test_voters_that_are_formed_again_wait_for_a_lone_replica` checks the warning. Only the tester's script
checks the refusal.

**Cost.** None.
