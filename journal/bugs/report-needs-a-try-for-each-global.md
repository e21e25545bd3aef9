# A report needed a try for every two busy globals

**Found by** a tester.

**How it showed.** One that read 24 counters took 13 to 15 tries, where four are promised.

**Cause.** [The check at each read](../blocks-see-one-instant.md) ends a try early, so the next claimed only what had been reached.

**Fix.** `GrowingClaim`: from the third try on, each new node is claimed and then read again.

**Tests.** `test_the_fourth_try_succeeds_though_the_others_were_cut_short_at_a_read`, in place of one that allowed 20 tries.

**Cost.** Two more trips for each such node.
