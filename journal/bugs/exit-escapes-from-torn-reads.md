# `sys.exit` in `transact` came out of a state that never was

**Found by** the tester of the clients' fixes.

**How it showed.** A batch job's check of two torn reads ended the process.

**Cause.** Only an `Exception` was checked.

**Fix.** So is a `SystemExit`, unless its traceback has a signal's handler, whose exit must not be swallowed. A handler is known by its code, or by the frame among its arguments.

**Tests.** `test_an_exit_is_checked_unless_a_signal_asked_for_it`.

**Cost.** Such an exit waits for the check. Any other `BaseException` still passes at once, since frameworks use those to stop a task.
