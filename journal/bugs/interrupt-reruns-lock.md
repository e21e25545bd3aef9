# An interrupt made a later `LOCK` work out its arguments twice

**Found by** the tester of the fixes for M, with `lock +^PAT lock +^TMP($increment(^N))`.

**Cause.** The interrupt came in a wait for Larch, and stayed pending until the engine's own wait for the busy local name. That serves it and starts the command again.

**Fix.** A pending job interrupt is served before a `LOCK` or `ZALLOCATE` begins its names. `ZDEALLOCATE` begins in the same way but marks no place to go back to, so the hook checks that the mark was the call just before.

**Test.** `test_an_interrupt_in_a_wait_for_larch_never_repeats_a_lock_that_follows`, `test_an_interrupt_before_a_zdeallocate_repeats_nothing`.

**Cost.** `$ZINTERRUPT` can run in the middle of a line, before a `LOCK` whose names are free.

**Wrong guesses.** [Serving interrupts in lock waits](k17-lock-waits-ignore-time-and-interrupts.md) was not enough, as the grant can come first. And the function that serves events is on no stack, since it ends in a jump to the one that raises errors. The probe reads its address from the call.

**With runs** the first test failed now and then, and in about four of ten new processes. Opening the local file ended the run among the `LOCK`'s names, so the wait for the earlier write came after the hook.
Such a run is now rewound once, and ends before the names (`test_nor_does_one_in_the_commit_of_a_run_that_the_locks_names_end`). A deadline may still end a run there. An interrupt in that wait repeats the names, as one in the `LOCK`'s own wait does on a file.
