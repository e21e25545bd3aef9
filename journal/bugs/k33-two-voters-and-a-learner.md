# Two voters and an empty learner couldn't survive one lost disk

**Found by** the simulator's random seeds.

**How it showed.** All three servers ran, one had all the data, and there was no leader until an operator used `force-verified`.

**Cause.** With an even number of voters, `could_be_quorum` counted empty learners among the lost disks. The learner might have been promoted in an entry that the survivor never saw, and then the two empty servers were a quorum.

**Fix.** A learner starts as *new*. Once it has caught up, one entry takes that mark away, and only after that has committed does a second promote it. Both of two voters have the first entry, so a survivor that still
sees the mark knows that the learner never voted. Learners in old logs have no mark, and count as before.

One seed of 25,000 then found a learner that was promoted while its disk was stalled, so that a crash left a voter with an empty folder. Each step now waits until the learner has synced the last membership while verified.

**Not taken.** Making the promotion itself need the old quorum too would stop a sound cluster after a restart, when nobody knows that it committed.

**Tests.** `Promotion.*`. The simulator's operator no longer forces anything, so every seed must recover by itself.
`DoubtfulDisks.APromotionThatTheCandidateMissedDoesNotShrinkItEither` now cuts its voter off at the second entry, since the first needs it.

**Cost.** One more entry for each new member.
