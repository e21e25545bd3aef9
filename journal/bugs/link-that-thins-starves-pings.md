# A link that fell to 1 Mbit/s starved pings

**Found by** the tester of the fixes to links. [The allowance](small-writes-starve-pings.md) and [`Alive`](two-agents-never-answered.md) had brought it.

**How it showed.** A fast link fell to 1 Mbit/s under a burst of writes, and an idle holder lost its lock. A client with a second agent did not move.

**Cause.** The allowance had let out 2 MB at the old pace, and no ping can pass what TCP has. The window for pieces could do the same with 16 MiB. And the agent went on hearing the leader, so it told its clients to stay.

**Fix.** On a link that carries renewals, both have a ceiling that the thinnest allowed link carries in 5 s. An agent whose heartbeat has waited 2 s sends no `Alive`.

**Not used.** A ceiling from the round trip: at 100 Mbit/s and 100 ms, the link itself holds 10 s of the thin one. A limit on the client's patience, which would bring back the moves under a slow log.

**Tests.** `CrowdedLinks.RenewalsPassSmallWritesOnALinkThatHasJustThinned`, `CrowdedLinks.AProgramLeavesAnAgentWhoseLinkIsTooThinForItsRenewals`,
`MultiplexerTest.RenewalsTakeAboutHalfALeaseOnAnAgentsFastLinkThatFallsToItsThinnest` and `SoTheyDoOnALinkThatRelaysAgents`. Our first stories passed without the fix, since a simulated link thins only for bytes that are sent later.

**What it turned up.** Behind the ceilings, two agents no longer overran the leader, so `test_a_flood_of_writes_is_refused_retried_and_applied_once_and_no_session_expires` saw no refusal.
On a busy machine it had missed them before too. A first replacement used eight agents and up to six tries, and two testers found that less strict.
It now has its old workload, one try and its old assertions, and the disks are slow until the first refusal. The floods onto quick disks, through two agents and through eight, are tests of their own. The tester of the fixes to M found this as strict as the original.

**Cost.** An agent moves at most 256 KiB of small messages and 384 KiB of large ones in a round trip. By arithmetic, that is about 200 MB/s of large values at 2 ms, and 8 MB/s at 50 ms. Not measured.
