# On the OMI port, an update that had failed applied over a later one

**Found by** the developer who fixed [the same bug on the GNP port](port-old-set-overwrites-new.md).

**How it showed.** The agent died with a set on its way. The program connected to the next agent, set the node again, and later found the first value.
It took no crash either: a program that gave up in a failover and reconnected had two sessions, and they were sent again in any order.

**Cause.** The old session still had its lease. An OMI connection names no process, so there is nobody to refuse.

**Fix.** The port's reads and updates wait while any update whose connection has gone may yet apply. A closed connection is kept until its update is answered.
Across a restart, an empty file in `SOCKET.writers` has the session's id and secret. The next start reads in that session's name, which renews nothing, until the leader says that it has ended.

The first plan was to close the old session. But a close needs the next request's number, and it would free locks in which the program may still believe.
A fixed wait is wrong, since cluster time can stand still.

**Test.** `tests/process/gateways/test_omi_stray_updates.py`.

**Cost.** After a crash, every OMI program of the machine waits for up to a lease if any had written in the last second. A writing connection makes and removes one file a second.
A program that reconnects to another agent is not protected.
