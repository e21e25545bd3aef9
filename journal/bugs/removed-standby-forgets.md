# A standby forgot that it had been removed, and was promoted

**Found by** the developer of the fixes to sites, who left it in the manual.

**How it showed.** Two replicas were removed while they were off. They came back, were told so, and restarted. `promote`
then took them on a plain `yes`, and every write since their removal was gone, unlisted.

**Cause.** Only memory held that news.

**Fix.** From format 7 on, it is stored beside the server's term and vote, until the server follows a leader again.

**Tests.** `LastCopy.AStandbyRemembersThatItWasToldOfItsRemoval`.

**Cost.** None.

**What stays.** A standby that nobody has told [can't know](../promotion.md#what-silence-still-hides).
