# `site resume` began an empty database beside a replica that it could see

**Found by** the third tester of the fixes to sites.

**How it showed.** Voters that were formed again couldn't reach the standby, but the operator could. The command gave no
warning.

**Cause.** It took the cluster for new only if every server was empty.

**Fix.** It goes by those that wait, and refuses if another has data.

**Tests.** `Resuming.FoundersIsRefusedBesideAServerWithData`.

**Cost.** None.
