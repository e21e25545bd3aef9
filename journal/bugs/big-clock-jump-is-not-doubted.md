# A jump of the clocks of over 10 s passed for an outage

**Found by** the tester of the fixes to the feed and backups.

**How it showed.** The clocks jumped 14 s ahead, and were put back in an outage of 16 s. `recover --at` a true time in
between exited 0 without an acknowledged write.

**Cause.** [The first fix](stopped-servers-hide-a-correction.md) knew only jumps within one term, but so long a jump
restarts the servers.

**Fix.** A server that finds such a jump puts it on the operators' record, where the archive sees it.

That made the rule refuse too much: times that the clocks had skipped stayed in doubt even after their correction and a
new backup, which `test_times_that_all_clocks_skipped_or_repeated_are_refused` showed. A backup from after the change of
leader now leaves such a time to the rule for setbacks.

**Tests.** That one, and `test_a_time_is_in_doubt_if_an_outage_may_hide_that_fast_clocks_were_put_right`.

**Cost.** While the archive holds a jump, a search by time reads all of its log.
