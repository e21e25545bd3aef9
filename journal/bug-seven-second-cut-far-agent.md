# A cut of under 7 s expires a far agent's sessions (open)

**Found by** the tester of the replicated core.

**How it shows.** At a round trip of 495 ms, a cut of 6.97 s costs a fifth to a quarter of idle holders their locks.

**Cause.** The last ping may be 1 s old when the cut begins, which leaves 2 s. The next dial waits up to 1.25 s, and a ping then needs 4.5 round trips: TCP, TLS, the directory, `Attach`, and half for itself.

**Not fixed.** By that sum it takes two changes together: a ping that travels with the `Attach`, and overlapping dials at most 250 ms apart. Neither was tried.

**Test.** The expected failure `KnownLinkIssues.AFarAgentsSessionsOutliveACutOfUnderSevenSeconds`. For it, a simulated link can charge for a handshake.
