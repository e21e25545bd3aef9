# A stopped program that the agent couldn't see kept its locks for good

**Found by** the developers, who listed it as a limit of the port.

**How it showed.** With the agent in a container, the lock of a stopped program was still held after 30 s.

**Cause.** The agent renewed whatever it didn't find stopped in `/proc`.

**Fix.** When a lock's holder has been silent for 2 s, the agent searches `/proc` for its socket. If nobody has it, the session is renewed only while the program makes requests or awaits a reply.
This holds for OMI too. To refuse such programs every lock would also have stopped those that hold theirs briefly. The freezer of cgroups has [a fix of its own](port-frozen-cgroup.md).

**Test.** `test_programs_out_of_sight_keep_their_locks_only_while_they_are_heard`, and `test_a_quiet_program_that_is_found_by_its_socket_keeps_its_locks`.

**Cost.** A healthy program that the agent can't see gets `EXPIRED` if it sits on a lock in silence. A search lists every process's files, on the thread that scans, and repeats each second while it fails.
