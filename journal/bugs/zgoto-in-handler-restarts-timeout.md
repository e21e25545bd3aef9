# A `ZGOTO` within an interrupt's handler restarted a `LOCK`'s timeout

**Found by** the tester of the second fixes to M. With frequent interrupts the `LOCK` never timed out.

**Cause.** The library forgot the deadline at every `ZGOTO`.

**Fix.** It notes `$ZLEVEL` at each timed `LOCK`, and forgets the deadline only at a `ZGOTO` to that level or a lower one. The probe finds how to ask for `$ZLEVEL`.

**Test.** `test_a_zgoto_within_an_interrupts_handler_leaves_the_locks_time_running`.

**Wrong guess.** That any jump to the command's level abandons it. The tester of this fix showed that one with no label only ends the handler. The test has that case now.
