# `promote` said to empty an arbiter that had the last copy

**Found by** the tester of the sites' fixes.

**How it showed.** The removed arbiter returned with 20 lost writes, and listed none.

**Cause.** [Its removal](k22-burnt-arbiter-stops-the-promoted-site.md) was my own fix, and no leader speaks to a server
that is no member.

**Fix.** The command and `larch status` say to add it again as it is. It keeps its log until then, and lists as it
joins.

**Tests.** `test_a_promoted_site_outlasts_a_power_cut*`.

**Cost.** That step.

**Left.** It lists nothing until it is added, so the tester's script still fails.
