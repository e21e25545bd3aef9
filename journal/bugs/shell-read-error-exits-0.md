# The shell ran half a line after a failed read, and exited 0

**Found by** the tester of the clients. On a non-blocking pipe, `kill ^PAT(7)` came in two parts, and the shell ran `kill ^PAT`.

**Cause.** `std::getline` takes a failed read for the end of the input.

**Fix.** A script is read as `larch load` reads its file, which reports the error. No other command reads data with `getline`.

**Test.** `test_a_script_that_cannot_be_read_on_fails_and_runs_no_half_line`.

**Cost.** A script's line is limited to 16 MiB.
