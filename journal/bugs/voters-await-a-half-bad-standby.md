# Restarted voters wait for an operator beside a standby that answers

**Open.** **Found by** the simulator's seed 2064, in the search for the planted bug `trust_stale_ruling`.

**How it showed.** All three voters restarted. Both replicas of the standby ran, one with an empty log and both unverified. Nobody was elected, and the voters advised `site resume`.

**Cause.** Not traced. They probably can't take that site's word that it was not promoted, and the simulated operator acts only if most of its disks are bad.

**Test.** `test_restarted_voters_need_no_operator_while_their_standby_answers`, an expected failure. It names the seed, which any change may shift, so it should become a story.

**A changed test.** That search had not caught its bug in 2,063 seeds, and failed at this one. `trust_stale_ruling` must now be caught by its unit test. So nothing shows any more that the simulator's checker sees a false deadlock.
