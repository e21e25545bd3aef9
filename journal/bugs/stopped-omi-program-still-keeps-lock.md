# Two more stopped OMI programs kept their locks

**Found by** the tester of the fixes to the clients.

**How it showed.** One had connected as root and then changed its user. The other's first thread had exited. Each gave its process id as client id.

**Cause.** The agent looked only among the processes of the socket's user, and only at the state of a first thread.

**Fix.** A named process that is stopped counts whatever its user, and the state is that of a thread that lives.

**Tests.** `test_a_frozen_program_loses_its_locks_though_it_has_dropped_root_or_its_first_thread`.

**Cost.** None.

**Left.** One that changes its user and names no process is known only [by its reading of a reply](idle-omi-program-taken-for-stopped.md).
