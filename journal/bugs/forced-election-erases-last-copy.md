# After a forced election, a rebooted server erased the last copy of some writes

**Found by** the tester of sites.

**How it showed.** It cut 50 acknowledged writes from its log, and said nothing.

**Cause.** Only entries known to be committed were protected, and a reboot takes that knowledge.

**Fix.** A follower that sees a leap in the terms asks for the epochs, and parts as after a promotion: it lists its
entries and deposits before it cuts them. One that knows them committed still exits with 65.

**Tests.** `test_a_server_that_has_rebooted_lists_what_a_forced_election_lost`, and the arbiter's test beside it.

**Cost.** Such a server starts once more.

**Rejected.** Stopping at every such cut. An idle leader's log nearly always has a tail, so most harmless forcings would
have needed a rebuild by hand.
