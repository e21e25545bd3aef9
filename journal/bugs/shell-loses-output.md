# The shell ran on when its output was lost

**Found by** the tester of the native clients.

**How it showed.** With its output on a full disk, `zwrite ^Q` and then `kill ^Q` listed nothing, killed the queue, and exited 0.

**Cause.** Nothing looked at the stream's state.

**Fix.** The shell flushes after each command, and stops if that fails. A check at each line's end would have let `write ^Q kill ^Q` through.

**Test.** `test_a_script_stops_when_its_output_is_lost`, in `tests/process/clients/test_shell.py`.

**Cost.** A system call for each argument of `write`, where there was one for each line.
