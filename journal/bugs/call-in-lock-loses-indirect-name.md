# A `LOCK` that fails in a call-in can cost the outer one a name

**Found by** the tester of the M fixes. A regression from the fix for a failed inner `LOCK`.

**How it showed.** `lock +(@$&p.name(),^C):1` set `$TEST` while another process held the name. It takes six levels of indirection on GT.M, five on YottaDB, and a `LOCK` that fails in the call-in.

**Cause.** By reading, `$ZLEVEL` starts again in a call-in, so `forget_ended_functions` keeps the failed command's record.

**Fix.** Levels play no part now. Only an indirection gives a name from a deeper frame than its command's, so the records of ended functions are dropped just before each, when the frame is exact.

**Test.** `test_a_lock_that_failed_in_a_call_in_costs_the_outer_one_no_indirect_name`.
