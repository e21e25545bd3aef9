# A far, thin link was taken for a dead one

**Found by** the tester of the fixes to links.

**How it showed.** At 1 Mbit/s and 350 ms, 280 sessions each set 8,000 bytes. The agent gave up its connection 41 times, and 217 of the sets ended `Expired`.

**Cause.** The limit on silence was a fixed 800 ms. A burst overflows the router's buffer, and TCP delivers nothing for some round trips while it mends that. Each new connection began with the same burst.

**Fix.** The limit is 800 ms and four round trips, taken from the quicker of the last two heartbeats and counted up to 500 ms. An `Attach` gets one round trip. At first it had four too,
and a far agent that reached only one server of five could not try them all within a lease.

**Test.** `CrowdedLinks.AFarLinkThatStallsAsTcpRecoversIsNotTakenForDead`. The simulator loses no packets, so short cuts stand for the losses. `CutLinks.AFarAgentFindsTheOneServerOfFiveThatItStillReaches` guards the other side.

**What remains.** With 20,000-byte values at 350 to 500 ms, a router's buffer of 100 ms and BBR, a burst took up to four times its time on the wire. In 3 of 6 such runs
Linux also ended the moving connection once, by `TCP_USER_TIMEOUT`, and the agent attached again in half a second. No call failed, and no session expired.

**Cost.** An agent 500 ms away takes 2.8 s to give up on a silent leader, unless another server names a new one first. At 2 ms it takes 8 ms longer.
