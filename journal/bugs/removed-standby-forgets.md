# A standby forgot that it had been removed, and was promoted

**Found by** the developer of the fixes to sites, who left it in the manual.

**How it showed.** Two replicas were removed while they were off. They came back, were told so, and restarted. `promote`
then took them on a plain `yes`, and every write since their removal was gone, unlisted.

**Cause.** Only memory held that news.

**Fix.** It is stored beside the server's term and vote, until the server follows a leader again.

**What failed.** At first it was stored only from format 7 on. A tester of the fix showed that a standby which is removed
so that an upgrade can be confirmed stays in format 6 for good. So it is stored in any format, against the usual rule. It
is no part of any entry, and 0.8.0 skips it.

**Tests.** `LastCopy.AStandbyRemembersThatItWasToldOfItsRemoval`.

**Cost.** None.

**What stays.** A standby that nobody has told [can't know](../promotion.md#what-silence-still-hides).
