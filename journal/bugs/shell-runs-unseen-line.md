# After Ctrl-Z the shell could run a line that its user had erased

**Found by** the tester of the fixes to the clients. A regression from [reading the characters for libedit](terminal-drops-bytes.md).

**How it showed.** `kill ^PAT` was typed, and the shell was suspended and continued twice. Nothing was shown, Ctrl-U erased nothing, and Enter ran the line.

**Cause.** libedit takes each of its signal handlers off as it fires. Its own reader puts them back and redraws, and ours only read again.

**Fix.** `SIGCONT` drops the line, as Ctrl-C does, and the new prompt sets everything up again.
The next tester found that this missed a shell without job control, as under `ssh -t`, which gets no `SIGCONT`. So a signal that changes the terminal's modes drops the line too.

**Test.** `test_a_half_typed_line_is_dropped_when_the_shell_is_continued`.

**Cost.** The line must be typed again. Only the first change of the window's size at each prompt is noticed.
