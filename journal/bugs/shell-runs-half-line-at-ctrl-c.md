# With its output piped, the shell ran a half line at Ctrl-C

**Found by** the tester of the fixes to the clients. A regression from [reading the characters for libedit](terminal-drops-bytes.md).

**How it showed.** In `larch shell | tee -i log`, typing `kill ^PAT`, Ctrl-D and Ctrl-C killed the global.

**Cause.** Our reader gives libedit an end of file for an interrupt, and without editing libedit then returns what it has read.

**Fix.** A line that ends in anything but a line feed is not run.

**Test.** `test_a_line_without_its_end_is_not_run_where_there_is_no_editing`.

**Cost.** None.
