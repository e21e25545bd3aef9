# A chart's next holder overwrote an M transaction's commit

**Found by** a tester, though it was a known caveat.

**How it showed.** A transaction added a dose under a chart's lock, unlocked, and waited for a busy log. A nurse took the chart, read the doses, and saved over 2 s later. Both were told "saved", and the counter was 1.

**Cause.** Any wait for a lock gave the name back, and the commit went past its holder after 2 s. Names beyond the first 1,024 got no wait at all.

**Fix.** [The commit takes its names back](../commits-take-names-back.md), or meets a conflict. A lock's wait keeps them for 2 s, unless it is in a deadlock.

**Tests.** `NoCommitPassesTheNextHolderOfANameThatItGaveBack`, the planted bug `commit_past_next_holder`, `test_a_counter_that_a_transaction_changed_under_a_lock_is_not_given_out_twice`, `test_no_commit_passes_the_holder_of_its_last_name_among_very_many` and `test_a_commit_that_its_next_holder_awaits_meets_a_conflict`. The simulator no longer excuses a name that was given back.

**Cost.** A bare `TSTART` that can't be rewound raises `TRESTNOT` where it used to overwrite. A program that locks in the opposite order may wait 2 s.
