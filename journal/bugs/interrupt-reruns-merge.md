# An interrupt made a `MERGE` run twice

**Found by** the tester of GT.M and OMI. With one `MUPIP INTRPT` in a lock wait, `lock +^P merge ^ORD($increment(^ORD))=^NEW` filed two orders.

**Cause.** GT.M looks for a pending event inside the loops of `MERGE` and `ZWRITE`. It serves it, and goes back to the last restart point, which is before the arguments, or even in an earlier command. On a file the window is microseconds. With Larch it is every wait on the line.

**Fix.** The three functions that look are made to read a word of the library's instead, which shows only [the events that end a command](merge-misses-events.md). The event is then served at the next line. The probe finds them from the stacks of three restarts, and then tries the result.
Since events now wait longer, two can meet, and GT.M has room for one. So a job interrupt makes way for `$ZTIMEOUT`, and is sent again after it.

**Test.** `test_an_interrupt_in_a_lock_wait_never_repeats_what_follows`, `test_ztimeout_in_an_outage_never_repeats_a_merge`, `test_an_interrupt_and_ztimeout_in_one_wait_are_both_served`, `test_ctrl_c_still_ends_a_merge`.

**Cost.** `$ZTIMEOUT` and job interrupts wait for the end of a `MERGE` or `ZWRITE`, of local data too. Each process has three private pages of code, and must be allowed to change them.

**Ways not taken.** Serving the interrupt in the lock wait leaves the waits of `$INCREMENT` and of the `MERGE` itself. Clearing the engine's variable for a while would crash a trigger, which starts a line with the interrupt half set.
I first took the restarts' stacks to agree up to the function that looks. They don't, as each command has its own error handlers in between.
