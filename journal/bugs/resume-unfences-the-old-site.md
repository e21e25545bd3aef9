# Resuming a promoted site unfenced the old one

**Found by** the fourth tester of the fixes to sites.

**How it showed.** After `site resume` for a promoted site that had restarted, both sites served.

**Cause.** [My own fix](running-agent-defeats-resume.md) gave the word to every fenced server that knew of no vote, once
any voter waited.

**Fix.** No server gets it if any that answers knows of a vote in a promotion that its log lacks.

**Tests.** `Resuming.APromotedSiteLeavesTheOldOneFenced`.

**Cost.** None.
