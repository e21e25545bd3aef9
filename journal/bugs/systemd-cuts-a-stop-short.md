# systemd would have killed a server that was listing a huge merge

**Found by** the tester of the fix to [long listings](long-listing-stops-writes.md), by reading. It was not run under systemd.

**How it would show.** `systemctl stop` or `restart` kills the server after 90 s, so an upgrade's step becomes a crash, and the start applies the log and lists the merge again.

**Cause.** Since [the feed drops nothing](merges-leave-gap-on-every-server.md), a stop waits for every listing, at about 2 million nodes a second. The unit had systemd's default patience.

**Fix.** `TimeoutStopSec=30min`, which is enough for some 3 billion nodes. A stop that is cut short even so loses nothing, [whichever release starts next](going-back-leaves-gap-in-feed.md).

**Tests.** `test_systemd_lets_a_servers_stop_outlast_the_listing_of_a_huge_merge` reads the unit, since the tests have no systemd. `test_servers_that_stop_while_large_merges_are_listed_leave_no_gap` has the stop itself.

**Cost.** A server that hangs as it stops holds up its machine's shutdown for as long.
