# `promote` said to empty an arbiter that had the last copy

**Found by** the tester of the sites' fixes.

**How it showed.** The removed arbiter returned with 20 lost writes, and listed none.

**Cause.** [Its removal](k22-burnt-arbiter-stops-the-promoted-site.md) was my own fix, and no leader speaks to a server
that is no member.

**Fix.** When a removed server calls, a member's hello tells it so, with the epochs. It then lists what it holds, once,
and keeps its log. `promote` also refuses an heir that has been told so.

**Tests.** `Promotion.AnOldServerListsItsLostWritesThoughItHasBeenRemoved`,
`Promotion.IsRefusedToServersThatHaveHeardOfTheirRemoval` and `test_a_promoted_site_outlasts_a_power_cut*`.

**Cost.** Until its certificate is revoked, a removed server can learn the epochs, and how many calls each session had
made when one began.

**Left.** Removed servers that have met no member since they started [can't know](../promotion.md#passing-silence), and
can still be promoted.
