# Refused orders were not recorded

**Found by** the tester of the operator's tools.

**How it showed.** A refused `sessions end` or `revoke` left no line.

**Cause.** The order was checked before it was recorded, and so was the adding of a revoked server.

**Fix.** It is recorded first. A tool also no longer hangs up on the servers that answer after the leader: an archive then came back on a new connection every few seconds, and each was recorded as a copy of the log, which would in time push real actions out. A first version of that set the wait's deadline again at each later answer, which could stop the loop twice and so end the next call at once. The retry showed as a doubled line in `test_operators_actions_are_recorded_with_their_certificates`.

**Test.** `test_refused_orders_are_recorded` and `ASearchForTheLeaderKeepsTheConnectionsToSlowerServers`.

**Cost.** None.
