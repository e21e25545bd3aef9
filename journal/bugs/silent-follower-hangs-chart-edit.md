# A silent follower hung a chart edit, with its lock held

**Found by** a tester.

**How it showed.** The follower that gave an agent its news froze in a quiet moment. An edit of an uncached chart had no answer after 20 s.

**Cause.** The read waited behind the agent's own fetch, and only reads that had been sent started the agent's patience.

**Fix.** Every client that waits on the subscription starts it. An agent that gives up on news also sends all those reads elsewhere, which it had done only for some.

**Tests.** `NorAnEditOfAnUncachedChart`.

**Cost.** None. That edit takes 0.13 s.
