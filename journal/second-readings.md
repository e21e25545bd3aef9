# Second readings of the tests that 0.9.0 changed

Two testers who wrote none of the changes read the differences from 1d8d19b7, one for sites and consensus at 6b099a6d, and one for the rest at dfc201e9. Neither ran those tests. Later changes have had no second reader.

They found no fault test whose limit, timing or seed had changed to hide a failure. Most changed tests had asserted a bug, or a feature that is gone.

| Objection | What became of it |
|---|---|
| The idle neighbour in `test_users.py` was made to send requests. The old test was right. | It is back, as [an expected failure](bugs/idle-omi-program-taken-for-stopped.md). |
| The manual promises less of M's transactions: an unlock can precede the commit, a fourth try's timed `LOCK` may not wait, a conflict can raise `LIMIT`, and mixing Larch with a local file is refused. | The first is a known issue, and the rest are in the changelog. |
| In `test_a_commit_that_outlasts_its_process_applies_whole`, one wait asserts nothing. | Not checked again. The test does fail on 0.8.0. |
| The test of a killed promotion no longer fences live old servers. | Open. |
| The simulator models neither taking a copy back nor `find_survivors`, and its founders begin with a made-up vote. | Open. |
| The kept log's age begins anew at each start, so "too old after a restart" is no longer tested, or true. | It is in the changelog. |

The simulator's checker has two new, narrow allowances, which the reader accepted: a commit after a denied part, and a second session after one that expired unused. `ledger.m` now stamps inside a transaction for three seeds in four, so that runs still read the clock under an assumed lock.

## Scripts that the fixes outdated

The finder's script for K2 can't set its scene any more. Its first promotion passes an answering standby with a newer log, which is now rightly refused. The tester of the fixes to sites agreed, and showed with a variant that K2's own case is fixed.

The script for [wider rights](bugs/wider-rights-lose-told-commit.md) doesn't catch the conflict with which its transaction now rightly fails. Another tester agreed. A copy that tries again lost nothing in six runs, three of them with the commit told from escrow.
