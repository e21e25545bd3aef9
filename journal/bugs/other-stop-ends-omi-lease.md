# A running OMI program lost its locks when another process was stopped

**Found by** the tester of the native clients.

**How it showed.** A background command had inherited its socket, and got SIGSTOP. The program's lease expired, though it made a request every second.

**Cause.** Any stopped process with the socket was taken for the program, unless its direct parent or a named process had it too.

**Fix.** [That of the opposite mistake](stopped-omi-program-keeps-lock.md). A process that started after the last request, or was stopped before it, is not the program. Linux gives start times only to 10 ms, so the agent also notes the newest process id at each request.

**Tests.** `test_a_stopped_child_that_inherited_the_socket_costs_its_parent_no_lock[orphan]`, and `Suspects`.

**Cost.** As there.
