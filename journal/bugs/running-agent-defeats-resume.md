# An agent's news kept a promotion from being called off

**Found by** the third tester of the fixes to sites.

**How it showed.** An agent fenced the main site as it returned, and `site resume` then found nobody waiting.

**Cause.** [Calling off](failed-promotion-fences-later.md) reached only voters that were not yet fenced.

**Fix.** `site resume` also unfences servers, unless any that answers knows of a vote in that election.

**Tests.** `Promotion.ThatAnAgentHasSpreadCanBeCalledOff`.

**Cost.** None.
