# A dead OMI program kept its locks while its child had the socket

**Found by** the tester of the native clients, by reading.

**How it showed.** A program with its process id as client id took a lock, started a background command, and was killed. The lock stayed.

**Cause.** The connection stayed open, and the agent looked only for stopped processes.

**Fix.** Once the named process has gone, the locks last only while requests come. It must have run as a reply was read, since a client id may be some process's by chance.

**Tests.** `test_a_dead_program_loses_its_locks_though_its_child_has_the_socket`.

**Cost.** A child that takes over its dead parent's connection and client id must make a request within 8 s.

**Left.** It doesn't cover one that has changed its user, has its own process ids, or read every reply late. A program that names no process keeps its locks while anybody has the socket. Its reader may rightly be gone, as when a shell script reads with `dd`.

**Since 0.10.0** the agent watches no process, and [a session lasts as long as its connection](../omi-connections.md).
