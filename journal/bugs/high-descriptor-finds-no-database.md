# An M process with over 1,024 open files can't open the database

**Still open.**

**Found by** a tester of clients.

**How it showed.** A program opened 1,100 files, and its first reference to a global gave `NETDBOPNERR`.

**Cause.** The engine's socket for the region gets a descriptor beyond `FD_SETSIZE`, which `connect_socket` refuses.

**A lead.** Keep a low descriptor from the start, or open the only region then.

**Test.** None yet.
