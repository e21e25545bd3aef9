# A global that `--except` left out stayed as of the backup

**Found by** a tester of moving in.

**How it showed.** The site killed an allergy in such a global. After the move and a late load, the cluster had it again.

**Cause.** The first extract has every global, and a load removes nothing.

**Fix.** Until the move has ended, `gtm-follow` refuses while the cluster has a node of a global that is left out. Every advice to load the site again now says to do so in a new cluster.

**Tests.** `test_a_global_of_another_collation_must_be_left_out`.

**Cost.** A site that leaves out a global which it has loaded must kill it first.
