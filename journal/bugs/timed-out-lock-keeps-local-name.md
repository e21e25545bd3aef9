# A `LOCK` that failed kept its local name

**Found by** the project's own manual, as a caveat. `^TMP(1)` stayed held until the process ended, after a timeout or an error.

**Cause.** GT.M holds the local name that it waited for while it asks for the remote ones again, and forgets it if they are refused. So it also held that name for the whole of the second wait, and hung with a holder of Larch's name who wanted it.

**Fix.** The second request never waits. If it fails, the library hides the engine's list of locks, so that the name's record survives. As the command returns or jumps, it adds one to that name's count and takes it away, which frees it and changes no name that was held before.
If there is time left, it gives the engine the same names again, from copies.

**Test.** `test_a_lock_that_times_out_after_a_local_wait_keeps_no_name`, `test_a_lock_that_fails_after_a_local_wait_keeps_just_what_it_had`, `test_a_lock_holds_no_local_name_while_it_waits_for_larch`.

**Cost.** Each name of each `LOCK` is copied.

**What failed.** The first fix told GT.M that the remote names were granted, and then undid the command. That could raise no error, and could not undo a `ZALLOCATE` of several names.
GT.M V7.0-005 itself fails an assertion if a `ZALLOCATE` gets one local name and must wait for another, so the tests avoid that.
