# `promote` discarded writes though every server and link was up

**Found by** the tester of sites.

**How it showed.** A standby was 20 s behind, and catching up. The command fenced the leader, and 19 of 250 writes were
left.

**Cause.** It took a replica that was not sound for one that can't follow. After its question it compared only who was
silent.

**Fix.** While a leader answers, `plan_promotion` makes a planned move or refuses. The whole plan is compared after the
question.

**Tests.** `LastCopy.ALeaderThatAnswersIsNotFenced`. `test_a_promotion_that_is_killed*` used to promote past a live
leader. It now expects the refusal, and cuts the power first.

**Cost.** To promote a standby that can't reach a live leader, the operator must stop the leader's site.
