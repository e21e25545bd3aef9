# A server that had lost nothing exited with code 65 after a forced election

**Found by** a tester.

**How it showed.** It returned once the leader's log no longer reached back to the election, and stopped at every start.

**Cause.** Before a copy, any forced election since its last term counted as a loss.

**Fix.** Only one that left out the server's last known commit does. What lies beyond that has been listed by then.

**Test.** `Takeover.AServerThatLostNothingJoinsLongAfterAForcedElection`.
