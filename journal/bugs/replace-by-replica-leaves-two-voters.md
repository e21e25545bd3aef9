# `member replace` by a replica left one voter fewer

**Found by** the tester of sites.

**How it showed.** It removed the voter, left the replica a replica, and exited with 0.

**Cause.** A successor that was a member was taken for the work of an earlier run.

**Fix.** It refuses unless that member has the role that is wanted, and names the command that gives it.

**Tests.** `test_one_site_grows_into_three_and_back`.

**Cost.** None.
