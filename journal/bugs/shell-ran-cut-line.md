# The shell ran the head of a line that the terminal had cut

**Cause.** Unless the line editor is reading, a terminal is in canonical mode, where Linux keeps 4,095 bytes of a line and its end. A pasted `kill` of 400 charts was cut after `^PAT`.

**Options.** Keeping the terminal raw between prompts would let such a line run whole. But it is canonical before the shell starts, while the shell is suspended, and for a moment whenever libedit returns, so a check would still be needed.

**Fix.** Bytes can only have been dropped if the terminal was full. So a line of over 4,000 bytes is refused if it is read in canonical mode, or if that much was waiting when its prompt began. A whole line can be refused too, when it follows another in one paste.

**Tests.** `test_a_long_line_*` in `tests/process/clients/test_shell.py`.
