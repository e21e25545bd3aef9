# On the GNP port, a SET that had failed applied over a later one

**Found by** the second tester of the clients and connectors.

**How it showed.** The agent was cut off and died. A program trapped the error of its `SET`, set the node again through the new agent, and later found the first value there.

**Cause.** The dead agent's kernel sent the old request again. The old session still had its lease, and the process had been given a second one.

**Fix.** An unanswered update now counts as a held lock does: it is noted in `SOCKET.lockers`, and a process that loses its connection with one is refused for good.
Waiting out a lease was rejected, since cluster time can stand still and a late ping renews the lease. Resetting the agent's sockets at its death misses bytes that have already left.
OMI had [the same bug](omi-old-update-overwrites-new.md).

**Test.** `test_no_update_is_acknowledged_while_an_earlier_one_may_yet_apply`, and `GnpDoubts`.

**Cost.** A process that writes makes and removes one empty file a second. One that wrote in the agent's last second before a crash must halt, even if its update was answered.
