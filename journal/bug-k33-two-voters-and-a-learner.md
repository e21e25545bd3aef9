# Two voters and an empty learner can't survive one lost disk (open)

**Found by** the simulator's random seeds.

**How it shows.** All three servers run, one has all the data, and there is no leader until an operator uses `force-verified`.

**Cause.** With an even number of voters, `could_be_quorum` counts empty learners among the lost disks. The learner might have been promoted in an entry that the survivor never saw, and then the two empty servers were a quorum.

**Not fixed.** Leaving learners out of that count could lose acknowledged writes. A safe fix must first make every promotion known to the survivor, and was not tried.

**Test.** The expected failure `KnownIssues.TwoVotersSurviveALostDiskWhileAThirdIsBeingAdded`.
