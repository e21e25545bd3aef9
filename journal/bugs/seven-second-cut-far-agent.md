# A cut of under 7 s expired a far agent's sessions

**Found by** the tester of the replicated core.

**How it showed.** At a round trip of 495 ms, a cut of 6.97 s cost a fifth to a quarter of idle holders their locks. Under a packet budget it was half, in the simulator.

**Cause.** The last ping may be 1 s old when the cut begins, which leaves 2 s. The next dial waited up to 1.25 s, and a ping could leave only after four round trips: TCP, TLS, the directory and `Attach`.

**Fix.** An agent with no attachment dials every 200 ms until one dial is answered, and sends each client's last ping right behind the `Attach`. That makes 1.7 s. A far agent no longer holds pings back to save packets.

**Not used.** Overlapping whole connections, which would cost a busy server six handshakes for each far agent. The spares are closed once TCP has connected one. Keeping the old connection is no use, since TCP's own retries are seconds apart by then.

**Tests.** `CutLinks.*`, `AgentsServers.InHasteDialsOverlapUntilOneIsAnswered`, `Relay.SendsOnlyARecentPingBehindAnAttach`.

**Cost.** Five dials a second to each silent server, from an agent with no attachment. A client that freezes during such an outage may keep its locks 1.2 s longer.
