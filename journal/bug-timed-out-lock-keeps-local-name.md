# A `LOCK` that timed out kept its local name

**Found by** the project's own manual, as a caveat. `^TMP(1)` stayed held until the process ended.

**Cause.** GT.M holds the local name that it waited for while it asks for the remote ones again, and forgets it if they are refused.

**Fix.** The library says that they are granted, so that GT.M takes the local names properly. One of [the hooks](bug-nested-lock-drops-names.md) then frees those, and fails the command.

**Test.** `test_a_lock_that_times_out_after_a_local_wait_keeps_no_name`.

**Still open** where the second wait ends in an error, which only a reply can raise (`test_a_lock_that_is_cancelled_after_a_local_wait_keeps_no_name`, an expected failure), in a process that also uses a real GT.CM server, on the port, and for a `ZALLOCATE` of several local names, of which some may have been held before.
