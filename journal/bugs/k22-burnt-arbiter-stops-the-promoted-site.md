# An arbiter that burnt with the old site stopped the promoted one

**Found by** the tester of sites.

**How it showed.** After a power cut, the new voters waited for it.

**Cause.** It stayed an elector, [as it must](after-a-promotion.md), and only the manual said to remove it.

**Fix.** `promote` removes a silent arbiter at a silent site of stores, by the ordinary logged change. For any other
silent arbiter it prints the step.

**Tests.** `test_a_promoted_site_outlasts_a_power_cut_without_the_old_sites_arbiter`.

**Cost.** An arbiter that was only off must be added again.
