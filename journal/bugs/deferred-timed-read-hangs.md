# With deferral, a timed `READ` hung or dropped a line

**Found by** the tester of GT.M and OMI. `set ^X=1 read x:.001` never timed out.

**Cause.** The barrier was inside the C library's `read`, after GT.M had started its timer. A timer that rang there broke no wait. A `$ZTIMEOUT` that rang in any wait for Larch was likewise missed by a `HANG` or `READ` on the same line.

**Fix.** With [the hooks](nested-lock-drops-names.md), the barrier also comes before each command that may start a timer. If an event is pending then, a short timer of the library's breaks the wait.

**Test.** `test_a_timed_read_starts_its_time_after_the_barrier`, `test_ztimeout_in_an_outage_ends_the_wait_that_follows`.
