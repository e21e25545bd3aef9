# `larch status` called far servers unreachable

**Found by** the developers, from a tester's lead.

**How it showed.** At a round trip of 300 ms it showed three sound servers as unreachable, and said that there was no leader. Every tool finds the leader in the same way.

**Cause.** A first call takes four round trips, and had 1 s.

**Fix.** A tool's timeouts grow by four times what the dial took. A longer fixed time would have slowed every search beside a frozen server.

**Test.** `AdminClient.ASurveyWaitsLongerForAServerThatIsFarAway`.

**Limit.** A TCP proxy that answers the dial itself hides the distance behind it.
