# A promotion waited for the dead source of a copy

**Found by** the tester of sites.

**How it showed.** The site served after 49 s in place of 12.

**Cause.** A server can't stand during a fetch, and a fetch waited for its source even with no leader.

**Fix.** A fetch ends when no leader answers. The next one goes on where it was.

**Tests.** `Fetch.WaitsForNoSourceWhileNoLeaderAnswers`.

**Cost.** None.
