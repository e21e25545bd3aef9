# With two agents and a thin link, a client never caught up

**Found by** the tester of the replicated core.

**How it showed.** At 1 Mbit/s, 100 gets of 7,000 bytes failed or took 28 s. With one agent they took 6 s.

**Cause.** The `Pong` waited behind small answers, so after 2 s the client moved and asked again, which made the queue longer.

**Fix.** Pongs [pass small frames](small-writes-starve-pings.md), and a client [stays with an agent that hears the leader](two-agents-never-answered.md). The costs are there.

**Test.** `CrowdedLinks.AProgramWithTwoAgentsAsksOnlyOnceOnAThinLink`.
