# The lobby for claims starved some, and missed others

All figures are from Python sessions on one busy machine, one run each.

**A claim starved.** 300 sessions kept adding to `^A(0)` and `^B(0)`. One that added only to `^B(0)` never committed in 10 s, while they made 5,600 commits.
The crowd waited at the first node's door, and filled the second's line before that door was looked at. A line is now full only of *earlier* claims, and that session waits 0.9 s, as the others do.

**A crowd went round the lobby.** 4,000 sessions each read one range and wrote a different node in it, and a few turns ran out. No node had 64 writers, so all joined the line, and there were 5 elections in 12 s.
A line of readers of what a claim writes now counts too, and there were none.

**Each fill copied a reserved node once for every claim that forecast it.** We found this by reading, and did not measure it.

**What is left.** Thousands of readers of one range still join the line, beside any writers of it that came first. Only the other order is bounded.

**Tests.** `ClaimsTest.AStandingCrowdOnTwoNodesLetsInAClaimOnOne` and `ClaimsTest.ACrowdThatAppendsWaitsInTheLobbyToo`.
