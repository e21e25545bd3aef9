# In a program that found no agent, `DO &larch...` did nothing, with no error

**Found by** the tester of the fixes to the ports.

**How it showed.** A login and a program's start both fell in an agent's restart. Its merges, groups and shared locks then returned normally for the rest of its life, and stored nothing.

**Cause.** GT.M ignores a call-out's status after `DO`. [The hook that mends that](do-call-out-fails-silently.md) was set only in a process with a session.

**Fix.** A process without one gets the hook too, and `error` gives the cause. So does a program that calls in to YottaDB, which was not tested. One that has lost `LD_PRELOAD` has no hooks, so a call-out ends it.

Two ways into such states are closed. `gtm-env --gnp` exited 0 beside a listener that it didn't trust, though no program could ever succeed; it now fails.
And it took any failure of its probe to mean that the library can't run, hid the cause and left the guards out. It now fails with the cause, and only `--unguarded` leaves them out.

**Tests.** `test_each_call_out_raises_an_error_in_a_program_that_found_no_agent`, `test_a_call_out_ends_a_program_that_has_lost_the_preload`, `test_a_program_believes_no_other_user_on_the_port`
and `test_the_guards_are_left_out_only_on_request_where_the_library_cannot_run`.

**Cost.** An M in which the library can't run needs one more option.
