# A barrier passed a write that the library had refused

**Found by** the tester of the clients and connectors.

**How it showed.** A C program made a malformed set on a deferring handle, and freed its call unread. The barrier said that all was saved.

**Cause.** Only failures in the session's queue reached the barrier.

**Fix.** A write that fails at once gets a serial too, and counts as missed until its result is read.

**Tests.** `c_api_check.c`.

**Cost.** None.
