# A process that was suspended and resumed during a commit stopped afterwards

**Found by** the tester of M runs.

**How it showed.** It got SIGTSTP and then SIGCONT while its agent was paused. Once the commit was answered it stopped, and its session expired.

**Cause.** Postponed signals were sent again by number, so SIGCONT came first.

**Fix.** Each cancels the other while it is postponed, as in the kernel, and so do SIGTTIN and SIGTTOU. All postponed signals are now sent in the order in which they came.

**Tests.** `test_a_process_that_is_suspended_and_resumed_in_a_commit_goes_on`.

**Cost.** A reading of the clock for each signal.
