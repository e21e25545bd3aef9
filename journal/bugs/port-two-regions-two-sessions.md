# On the GNP port, a process had a session for each region

This concerns only programs that `admit_unguarded` lets in.

**Found by** the developers of the port, who listed it as a limit. The tester of the fixes to the ports showed that a server can see it.

**How it showed.** Two processes in a cycle through two regions waited for ever. And a write in one region could apply just after the lease of the other's locks had ended.

**Cause.** The cluster took each connection for a process.

**Fix.** The connections of one process share a `SharedSession`. GT.M waits in one region while it unlocks in another, and a session is ordered. So a wait is cancelled for any other region's call, and then made again.
Calls now go one after another, so a refusal is held back until the other regions have been answered: GT.M can't take a grant after it.

Two processes in one session would both get the same lock. So connections share only if `/proc` has a `mumps` with their id, and their user and their word on when they started agree.
To fool that, two containers must start in one second with the machine's host name and the id of one of its own `mumps`. Any other second region is refused, by [the lock on the id](port-same-job.md).
To refuse every second region was simpler, but would have broken programs that work.

**Tests.** `SharedSessions.*`, which replaces the expected failure of the late write, and in `test_port_guards.py` the cycle, `test_a_processs_regions_have_one_lease` and `test_a_process_that_the_agent_cannot_tell_from_another_gets_one_region`.

**Cost.** A `LOCK` over two regions takes two commits in turn, and a wait that makes way loses its place. A process in a container gets one remote region, as does one that writes to a local journal before it opens its second.
