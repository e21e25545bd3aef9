# Agents left a promoted site for an old leader that served nothing

**Found by** a tester.

**How it showed.** An election was forced at the old site, which was cut off. Every agent moved there, and every session expired.

**Cause.** Agents, and `larch status`, ranked leaders by term alone.

**Fix.** One `Rank` puts the promotion before the term. The tools had also taken a high term as proof of a promotion.

**Test.** `Takeover.AgentsStayWithThePromotedSiteThoughTheOldOneReachesALaterTerm`.
