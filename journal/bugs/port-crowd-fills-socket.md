# A crowd on a port shut clients out of the agent's socket

**Found by** a tester of the ports, as a lead.

**How it showed.** With 256 files and as many connections to a port, no client could reach the agent. One that had to redial would have lost its locks.

**Cause.** The ports and the socket drew on [the same three quarters](port-at-limit-keeps-stopped-lock.md) of the descriptors.

**Fix.** The ports take at most half.

**Test.** `test_a_crowd_on_a_port_leaves_room_on_the_agents_socket`.

**Cost.** Under a limit of 32,768 files, the ports take fewer connections.

**Not a bug: a connection that never speaks is kept.** Only an admitted user gets that far, and it ends with its program. It costs less than an idle session, which is promised to last.
A deadline would only fail a program that opens its spare connections early.
