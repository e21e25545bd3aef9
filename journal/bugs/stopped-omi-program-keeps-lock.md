# A stopped OMI program kept its locks

**Found by** the check of the promises, and listed as a known issue. The tester of the native clients found the second case.

**How it showed.** Two programs still had their locks 30 s after a SIGSTOP. One was another user's, with client id 1. The other was a forked worker with its process id as client id, whose running parent had the socket too.

**Cause.** Where the agent couldn't tell whose socket it was, it took the program to be running. And a running parent excused any child.

**Fix.** One rule, `judge` in `suspects.cpp`. The program is the process that it has named, if that has the socket. Otherwise it is whichever could have sent its last request: one that had started, and was neither stopped nor asleep throughout, by its processor time.
If both a stopped and a running process could have, the locks last only while requests come, and the first one settles it. An id from another namespace is matched by `NSpid`.

**Tests.** `Suspects`, `test_a_frozen_worker_loses_its_locks_though_its_running_parent_has_the_socket`, and `test_another_users_frozen_program_loses_its_locks_and_its_neighbours_do_not`.
That one now demands that the nameless frozen program loses its lock. Its nameless neighbour makes requests until then, since nothing that an unprivileged agent can see tells those two apart.

**Cost.** An agent with an OMI port scans `/proc` every second, also with no connection. Each request of a program that holds locks costs a read of `/proc/loadavg`. A running program that names no process loses its locks if it stays silent for 10 s after such a twin is stopped.

**Left.** Processes that share one connection share one lease, so one's requests keep a stopped other's locks.

**Since 0.10.0** the agent watches no process, and [a session lasts as long as its connection](../omi-connections.md).
