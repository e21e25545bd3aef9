# With the tiebreaker dead, a power cut at the standby stopped the main site

**Found by** a tester.

**How it showed.** The replicas were back after 2 s, and the leader waited for good.

**Cause.** A rebooted replica grants only once it is vouched for, which needs a lease.

**Fix.** A store that answers again within 11 s of its last grant is vouched for. A promotion needs its process for 16 s after the
fence, so none that it forgot can finish. After a longer cut nothing shows that it wasn't promoted and then put back, so that
still needs the tiebreaker or the last resort.

**Test.** `Serving.AStandbyThatRebootsQuicklyNeedsNoTiebreaker`. `KnownIssueSoDoesOneThatWasOffForLong` is an expected failure.
