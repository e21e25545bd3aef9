# The shell ran part of a line with a malformed name

**Found by** the tester of the native clients.

**How it showed.** `kill ^A merge ^A=^1B` killed `^A`, and then refused the name.

**Cause.** Names were checked only when their command ran.

**Fix.** Every name, a lock's too, is checked as the line is parsed.

**Test.** `test_no_part_of_a_line_with_a_bad_name_runs`, in `tests/process/clients/test_shell.py`.

**Cost.** None.
