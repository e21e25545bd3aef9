# A warned Python holder passed the warning on when it closed

**Found by** the tester who checked a recorded history.

**How it showed.** After one expiry, every holder that closed without another call had the next one warned too.

**Cause.** `close()` first cancelled any waiting lock call. The library takes a cancel just after a grant for a refusal of that grant, and passes its warning on.

**Fix.** It queues the close first. The cancel then reaches only a call that still waits.

**Test.** `test_a_warned_holder_that_closes_does_not_pass_the_warning_on`.

**Not changed.** An M program that halts straight after a warned `LOCK` still passes the warning on. It may be exiting from inside that call, and a needless warning is the safe error.
