# `gtm-follow` dropped kills in a global with its own collation

**Found by** the tester of moving in and disks.

**How it showed.** The cluster kept a node that the site had killed, with no error.

**Cause.** A kill of a malformed key was taken for one of a node that can't be here. The load has that node under
another key.

**Fix.** Such a kill stops the follower, as such a set does.

**Tests.** `test_a_kill_in_a_global_of_another_collation_is_not_dropped`.

**Cost.** None.
