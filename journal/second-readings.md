# Second readings of the tests that 0.9.0 changed

Two testers who wrote none of the changes read the differences from 1d8d19b7, one for sites and consensus at 6b099a6d, and one for the rest at dfc201e9. Neither ran those tests. Of later changes, only [those to sites](#later-changes-to-sites) and [the weakened checks](#the-weakened-checks) have had a second reader.

They found no fault test whose limit, timing or seed had changed to hide a failure. Most changed tests had asserted a bug, or a feature that is gone.

| Objection | What became of it |
|---|---|
| The idle neighbour in `test_users.py` was made to send requests. The old test was right. | It is back, as [an expected failure](bugs/idle-omi-program-taken-for-stopped.md). |
| The manual promises less of M's transactions: an unlock can precede the commit, a fourth try's timed `LOCK` may not wait, a conflict can raise `LIMIT`, and mixing Larch with a local file is refused. | The first is a known issue, and the rest are in the changelog. |
| In `test_a_commit_that_outlasts_its_process_applies_whole`, one wait asserts nothing. | Not checked again. The test does fail on 0.8.0. |
| The test of a killed promotion no longer fences live old servers. | Open. |
| The simulator models neither taking a copy back nor `find_survivors`, and its founders begin with a made-up vote. | It now runs the shipped `find_survivors`. The rest is open. |
| The kept log's age begins anew at each start, so "too old after a restart" is no longer tested, or true. | It is in the changelog. |

The simulator's checker has two new, narrow allowances, which the reader accepted: a commit after a denied part, and a second session after one that expired unused. `ledger.m` now stamps inside a transaction for three seeds in four, so that runs still read the clock under an assumed lock.

## Scripts that the fixes outdated

The finder's script for K2 can't set its scene any more. Its first promotion passes an answering standby with a newer log, which is now rightly refused. The tester of the fixes to sites agreed, and showed with a variant that K2's own case is fixed.

The script for [wider rights](bugs/wider-rights-lose-told-commit.md) doesn't catch the conflict with which its transaction now rightly fails. Another tester agreed. A copy that tries again lost nothing in six runs, three of them with the commit told from escrow.

## Later changes to sites

The third and fourth testers of the fixes to sites read these. The third read the changed tests, and did not run them. Any that this table leaves out were found as strict as before, or stricter.

| Objection | What became of it |
|---|---|
| `ThatNeverFinishedStopsNothingLater` no longer checked that `promote` loses nothing once all are fenced, and left out three cases that failed on the real system. | That check is a story of its own, and the three are fixed, with stories. |
| The simulated operator resumes at once, and for any emptied site. | It must now be the awaited site. That it acts at once is open. |
| The stories' `resume` skips the command's refusals. | Open. Unit tests cover two of them. |
| [The proof for K16](promotion.md#a-move-whose-link-breaks) holds only for a total cut, and left two assumptions out. | It says so, and states them. The fourth tester found it sound. |
| The fifth proof of [passing silence](promotion.md#passing-silence) was unsound. | [Mended](bugs/k2-site-with-a-moved-server.md), where the operator's file names the site. |
| [The proof for calling off](bugs/failed-promotion-fences-later.md) was unsound. | [The gap is closed](bugs/resume-unfences-the-old-site.md), and the proof amended. Nobody has read it since. |
| [The fix for 3 + 2](bugs/k2-three-and-two.md) forbids its script's set-up, but a forced election in its place loses the same writes. | Open. That loss is announced and listed, not prevented. |
| The script for [a site that only `member add` named](bugs/k2-site-named-only-by-member-add.md) gives no verdict. | The reader found the product right: it refuses, and names the servers, not the site. |

Nobody has read the simulator's use of the shipped `give_up_lost_writes`, the rig's new steps for a removed arbiter, or the true word that `TwoOfFiveAreTooFew` now gives.

## The weakened checks

The second reader of the weakened checks wrote none of these changes, and read each beside the code at 4ab7c052. Tests were run only where a row says so.

| Change | As strict as before? |
|---|---|
| K29, 31b49c48: a scratch test's first form became an expected failure | No: it accepted an extra wait. f37a02b1 removed the test with private scratch nodes, so there is nothing to put back. I didn't identify the "second weaker scratch test". |
| K30: the soak's loads excuse `CANCELLED` | The long outages are back, and the error is documented. But the excuse began at 7 s, where the manual says 10. **Tightened** to 10 s, and in the observer to 8 s and 2 for reconnecting. The quick soak and the observer passed 3 runs of 3. **Open:** the two-hour soak has never had those outages. |
| K31: three wide excuses in [the last check](last-check.md) | No. That checker is not in the repository, so I couldn't tighten it. Its run still proves nothing about those three, or about what it skipped. |
| K34, 16d43502: the power is cut after a count of parts | Yes. The old form still fails seed 5, but only because the commit ends before the cut, so that it tests nothing. The new one cuts among the parts in all five. |
| K34, afe6c858: less log before catching up | Yes. The old amount grew with the machine's speed, until a copy was the right choice. The logs must still be cut, and no copy made. |
| K34, f7ec17dd: a lull before the disks are sized | Yes, for its claim that short disks get room back: before, some weren't short. It no longer begins that shortage during a compaction, which it did only by chance. |
| K34, 0027ac79: a restarted server may listen before `verify` | Yes. The wait is in the set-up, before any fault. |
| K34, a99234e6: the simulator's operator upgrades a machine that took over a name | It excuses one more case, rightly: no confirmation can reach a machine that was no member. The excuse ends once its folder is closed, and a raise before every member has closed one still fails. |
| K35, 92f85060: no damage where a compaction will read | No: it hid that such a compaction stopped its server. Since 0b1501d6 the charts are in a recent table, and one test makes a compaction find the damage. That is stricter than the first form, which left the finder to a race. Five of the file's cases passed 3 runs of 3. Damage during a restored server's first compaction is no longer tried. |
| K35, 0573f085: an old session may be answered after a promotion begins | Yes, today. A surviving write's stored reply may come late, so the old assertion was wrong, though it passed 3 runs of 3. The change also let a late acknowledgement of a *lost* write pass, which a newer assertion forbids. |
| K35, c9a41b83: no audit of leftovers after stories | No, and needlessly: only three stories fail that audit, each ending while a lock call waits. **Put back** for all the others. |
| K35, ec6f948e: a busy file is measured after 500 actions | No, but 12acfed2 undid it. The warm-up is four actions a session again, and no limit has moved. |
| K35, 0b732c0d: TSan ignores the destructor of a table's reader | No. It would also hide a real race with Larch's own file objects, as that destructor frees them. It stays, since TSan can't see the counts of an uninstrumented RocksDB. |
| K35, cf0ebf25: `status` speaks of a site's loss only while all voters are sound | The old answer was false with a voter down, so the wait is right. But nothing tested the new answer. **Added** to that test, which passed 5 runs of 5. |
| K36, c3c210f8 and 4f6f8cef: two excuses in upgrades | Yes. The loaded upgrade's checker is told of no fault, and the simulator has only the excuse of a99234e6. Leaders that keep *crashing* are K28, which neither check covers. |
| 4d44c66e: the planted bug `part_by_index` keeps one more entry | Yes. It is now the plain mistake of parting by index, and must still be caught as a write "neither kept nor listed". |
| 4d44c66e: the story of `promote_the_unasked` gives a false `--not-promoted` | Stricter. That word only lifts a newer refusal, so the old guard must refuse alone. |
| e5690b46: `furthest` may outlast a rewind | Yes. It holds what lost tries have spent of `$ZMAXTPTIME`, so it must, and tests hold it to that in both directions. They passed 4 runs of 4. The list goes by bare names, so a second `furthest` would pass unseen. |
| a3a0a1eb: a fifth try was excused if the third took 250 ms | No. A try sleeps for up to 200 ms, so a busy machine could excuse anything. 983b2b6b took it out, and the test passed 4 runs of 4. The older excuse stays: 1.5 s for all tries together, where the manual excuses only a fourth try that long. |
| 4f03a4e9: `install_again` also deletes the marks that a server has run | Yes. `init` now refuses the old set-up, which `test_used_certificates.py` tests. Without the marks the servers are as before, under the same assertions. Both tests passed 4 runs of 4. |

## The simulated block's check of its reads

Seeds 846 and 1481 failed with "stale or wrong read". The new `BlockUser` judged a read-only commit only once the lock call behind it was answered, and that grant had let the session see later writes. It now judges at the commit's own answer, which leaves a narrower window than before. The fixer of conflicts traced seed 1481 separately, and came to the same cause and the same change. No seed's run has shifted.
