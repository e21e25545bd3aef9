# MUPIP STOP made a read fail, and the transaction went on to commit

**Found by** the tester of M at terminals.

**How it showed.** The read raised `OUTCOME_UNKNOWN`, its trap gave a fallback value, and that was committed before the process ended. Other stops printed that error and `LKRUNDOWN`.

**Cause.** A stop fails each wait, and counts on the signal being served before the error is raised. But a guarded transaction held signals back. And when the signal was served in time, the prepared error became the answer to the exit handler's unlock.

**Fix.** The guard ends before such a failure is returned, and an exiting process drops the prepared error.

**Tests.** `test_a_stop_in_a_transactions_wait_runs_no_trap` and `test_a_stop_in_a_read_is_no_error_of_the_exit_handler`.

**Cost.** None.
