# A server didn't end at SIGTERM during a verify

**Found by** the tester of the operator's tools.

**How it showed.** It handed over its lead, said that it was stopping, and then kept its port and its folder until the digest had ended.

**Cause.** Its threads are joined as it stops, and [nothing ever stopped a digest](abandoned-verify-runs-on.md).

**Fix.** The stop requests every digest's token.

**Test.** `test_a_server_stops_in_the_middle_of_a_verify`.

**Cost.** None.
