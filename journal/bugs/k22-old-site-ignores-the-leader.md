# Old servers ignored a leader that their lost entries had removed

**Found by** the tester of sites.

**How it showed.** They stayed fenced until another server led.

**Cause.** They wanted a password that only the lost entries had.

**Fix.** After a promotion, a server's hello names its leader. A server without a leader hears one that any of its own
members follows. A removed server's own word still counts for nothing.

**Tests.** `Promotion.TheOldSiteFollowsALeaderThatItsLostEntriesRemoved`.

**Cost.** A hello to each server at each change of leader.

**Left.** If the lost entries removed every server of the promoted site, nobody can vouch for it.
