# `promote` said that the servers would finish by themselves, and they may not

**Found by** the fourth tester of the fixes to sites.

**How it showed.** The command was interrupted, and one heir stood still for 6 s at the end of the wait. Both stayed
fenced.

**Cause.** [The order lapses](called-off-promotion-finishes.md), and only a running command gives it again.

**Fix.** The command now says to run it again if it is interrupted, as the manual always did. The old words can't be
made true: an heir that was held up can't know whether the old site was resumed meanwhile, and finishing then lost writes.

**Tests.** `test_a_promoted_site_outlasts_a_power_cut_without_the_old_sites_arbiter` interrupts the command at those
words, and follows them.

**Cost.** None.
