# Ctrl-C in a listing could end the shell

**Found by** the tester of the native clients.

**How it showed.** On a slow terminal, about one Ctrl-C in four during `zwrite` ended the shell, and so its locks.

**Cause.** The blocked write failed with `EINTR`, which counted as [lost output](shell-loses-output.md).

**Fix.** Calls are restarted after Ctrl-C, except while a line is being read.

**Test.** `test_an_interrupt_ends_a_listing_that_waits_for_the_terminal`.

**Cost.** None.
