# One hang-up broke `gtm-env` for everyone else

**Found by** the tester of a site's upgrade, FileMan and certificates. `eval` hid the failure, and orders went to the old local file.

**Cause.** It worked in one fixed folder, with the caller's umask, and under a lock that a stopped run kept. When it failed it printed nothing, which `eval` takes for success.

**Fix.** Each run takes the first workplace that is free and its user's own, and moves finished files out of it. Their modes follow the folder's, and not the umask. Before anything else it prints a line that points `$gtmgbldir` at no file and fails. The true value comes last.

**Test.** `test_a_login_that_hangs_up_or_is_stopped_holds_up_no_other`, `test_after_a_failure_or_a_kill_eval_fails_and_m_finds_no_database`.

A program that is missing, or is killed before its first line, prints nothing. So the guide's line now also has `|| echo false`.
