# An OMI read on a spare connection passed a closed connection's update

**Found by** the tester of the fixes to the ports.

**How it showed.** The agent was paused for 0.25 s. A program gave up on an increment, closed that connection, and read the node on another. It saw no value and tried again, and the count was 2.

**Cause.** An update [counted as stray](omi-old-update-overwrites-new.md) only once the agent had read the close, and the loop serves connections in no fixed order.

**Fix.** The kernel is asked. An update whose connection has hung up is not sent on. And before each read or update, one `poll` looks for a hang-up among the connections with an update on its way.
So an update that is sent on was known before its close, and so before any later request.

**Tests.** The two tests of a close that is read late, in `test_omi_stray_updates.py`.

**Cost.** Those calls of `poll`, the second over as many sockets as have an update on its way. A program that sends an update and closes without its reply loses it more often than before.
