# The OMI port refuses a service that the agent's socket admits

**Still open.**

**Found by** a tester of clients.

**How it showed.** A service had the socket's group from systemd, and not from `/etc/group`. It could use the socket, and the port reset its connection.

**Cause.** The port asks the user database, and the kernel goes by the process's own groups. A TCP socket shows only its user.

**A lead.** An access list on the socket that names the user works.

**Test.** None yet.
