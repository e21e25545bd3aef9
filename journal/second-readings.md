# Second readings of the tests that 0.9.0 changed

Two testers who wrote none of the changes read the differences from 1d8d19b7, one for sites and consensus at 6b099a6d, and one for the rest at dfc201e9. Neither ran those tests. Of later changes, only [those to sites](#later-changes-to-sites), [the weakened checks](#the-weakened-checks) and [a few more](#a-third-reader) have had a second reader.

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
| The simulated operator resumes at once, and for any emptied site. | It must now be the awaited site, and [it waits first](#checks-that-were-put-back). |
| The stories' `resume` skips the command's refusals. | It now goes through `plan_resuming`. One of those stories [waits 100 ms longer](bugs/resume-just-after-promote.md). |
| [The proof for K16](promotion.md#a-move-whose-link-breaks) holds only for a total cut, and left two assumptions out. | It says so, and states them. The fourth tester found it sound. |
| The fifth proof of [passing silence](promotion.md#passing-silence) was unsound. | [Mended](bugs/k2-site-with-a-moved-server.md), where the operator's file names the site. |
| [The proof for calling off](bugs/failed-promotion-fences-later.md) was unsound. | [The gap is closed](bugs/resume-unfences-the-old-site.md), and the proof amended. [It is still unsound](#the-proof-for-calling-off). |
| [The fix for 3 + 2](bugs/k2-three-and-two.md) forbids its script's set-up, but a forced election in its place loses the same writes. | Open. That loss is announced and listed, not prevented. |
| The script for [a site that only `member add` named](bugs/k2-site-named-only-by-member-add.md) gives no verdict. | The reader found the product right: it refuses, and names the servers, not the site. |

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

## A third reader

A third reader wrote none of this, and ran tests only where it says so.

| Change | As strict as before? |
|---|---|
| b0e7f694: `ConflictWatch`, after seed 211 | **No.** A write is now a possible rival until its own caller is answered, which may be never. That excuses [a real needless conflict](bugs/walk-conflicts-with-write-that-it-saw.md), which has no expected failure. The old watch passes seeds 1 to 1,500 today, but I saw no fix for that case, so I didn't put it back. |
| 213fe043: a block's check of its reads | Yes. The same check runs sooner. |
| 40526448: the twins' own user | Yes. Other tests' processes were no part of its claim. But b6099d69 is weaker: the "idle" twins make six more requests after they lock. |
| 07e9bb40: the courier | Stricter. It compares all the output, so a repeated line would show. |
| 0b1501d6: the fixture of damaged tables | Yes, as the row for 92f85060 says, and with the same gap. |
| 983b2b6b, 08b9ede7: long M turns | Not in seconds: others get 15 where the expected failures gave 3. The turn grew from 7 s to 30, so the bug is still caught, but they don't hold the manual's 1.5 s. The cases with runs were dropped, and 5ab6961d put them back with a fix. |
| The simulated operator resumes at once | **No.** It acts only if most of the awaited site's disks are bad. But it never waits to see whether the voters recover alone, skips `plan_resuming`, and gives no term, so it calls nothing off. [Mended](#checks-that-were-put-back). |
| e10808b4: the shipped `give_up_lost_writes` | Stricter: no write may be both kept and listed. It reads the leader's disk, so asking over the network isn't simulated. |
| e10808b4: the rig's removed arbiter | Stricter: the list must come before `member add`, and not again. No test now looks for the advice "Add it again as it is". |
| `TwoOfFiveAreTooFew` | Yes. The word is true, and leaves the count of heirs to refuse alone, as `promote_too_few` needs. |
| K29's second scratch test | Probably 4371fa8b's `check_needs_no_cluster`, though I didn't find the closing note. It warms the cache and repeats until one try passes, where the tests before it had one try. They went with private nodes. |

### The proof for calling off

**Unsound.** "An heir that answers drops its fence first" holds only for heirs with no vote. `plan_resuming` takes voters as they come, and its survey precedes the prompt.

Take 2 + 2 and an arbiter, with the second site cut off from all but the tool and its own agent. `promote` is killed after its orders, and the heirs elect while `site resume` waits for its `yes`. Servers 1 and 2 drop their fences before server 3 refuses. Nobody is silent, so the word is true. In the simulator both sites then led and acknowledged a write, in 5 seeds of 5. I didn't try real processes.

### The promises

In [the weaker promises](weaker-promises.md), the reasons of rows 5, 6, 12, 16 to 19 and 22 didn't show that all of the stronger promise can't be kept, so those parts are now open. Rows 3, 12, 19, 21 and 22 had errors of fact, and row 10 a gap. I didn't check the new fixes behind rows 11, 13, 14 and 17.

Of 026bb49b's sentences, the one on fencing numbers missed a case: a second shared lock on one name repeats its number too. A read that is sent again runs again, which no caller can tell.

Of [the contradictions](contradictions.md), rows 3 and 9 promise less than the specification: a large `MERGE` from a variable can be half applied, and a dead holder's lock can outlast 10 s. Rows 8, 11 and 13 don't, since the specification lets a cut-off session expire, and has no word on starving or warnings. They are less than 0.8.0's strongest sentences.

## The fixes to stalls

The testers of each fix read its changed tests, and did not run them. Any that this table leaves out were found as strict, or stricter.

| Objection | What became of it |
|---|---|
| K19's timed expected failure became a count of keys in each entry. | A story now bounds the parts in the log. Open: no test bounds the work in memory. |
| The simulator blanked the sums of a commit in parts. | They must now be [just the model's](#checks-that-were-put-back). |
| The test that the feed is synced before a flush was deleted. | It is back, as `ACompanionIsSyncedBeforeAFlushIsDurable`. |
| `BusyNames.AndOnlyOnceAndBriefly...` takes its endless lock later. | Its limits are the same. With the old timing nobody is stopped at all. |
| After K27's fix, no test sees that a late grant of a list or a shared lock is given back. | Open. A single name's is tested. |
| [Calling off](bugs/resume-races-the-heirs.md) is now sound, if no `promote` runs meanwhile. | [That race](bugs/promote-races-resume.md) has its own fix. |
| K2: the standby can't tell the runs apart, but asking for no separate word is a choice. | Open. |
| `trust_stale_ruling` [moved to a unit test](bugs/voters-await-a-half-bad-standby.md), so nothing shows that the simulator sees a false deadlock. | It has a story now. |
| The stories don't bound how many survivors a list marks `CHECK`. | Each such mark now fails a story that doesn't name it. |
| K21's argument needs two lost disks, so it shows no necessity. | Open. |

The proof for K14 was found sound, given that a rescue must work. The wait for level logs in `CallingOff`'s set-up was found as strict. It was added after seed 5 stopped its servers with an entry in flight, so that `promote` rightly refused.

## Checks that were put back

The fixer of the simulator made these changes, but for the last.

| Check | Now |
|---|---|
| The simulated operator | It waits 5 s, and uses the shipped `plan_resuming` and `resume`, with a term. But it comes in one more case: [a site of voters with most of its disks lost](bugs/voters-await-a-half-bad-standby.md). |
| `trust_stale_ruling` | The simulator's checker must catch it again, in a story. |
| The history took any answer to a `Claim` that asks what is unwritten | One try in eight now asks. A yes is wrong if a write of that term had changed the span, and committed before the question. A leader that always said yes failed 2 seeds of 100. The first form went by the spans that a write names, and wrongly blamed a merge that copied nothing. |
| `ConflictWatch` | Narrower: a write is no rival once it *or any later write* has been answered, so a caller that never hears excuses nothing for long. **Still weaker** than the first watch, as [its bug](bugs/walk-conflicts-with-write-that-it-saw.md) is open, now with an expected failure. |
| K19 | A story bounds the parts that the leader lets into the log. **Open:** work in memory, which no count shows. |
| The OMI twins' extra requests | **Not put back.** With no more requests, the agent has only two looks at each twin, and a busy machine can spoil both. The test would then fail by chance. |
| The sums of a commit in parts, by the fixer of transactions | Stricter, by the reading of the simulator's fixer: they must be all there, and in order. None at all are still excused throughout a run that had any part before format 7, and the reply decides whether they have keys. |

## A fourth reader

A fourth reader wrote none of this, and ran tests only where it says so. It read every other change to an existing test from 68bc9959 on, and found each as strict, or stricter.

| Change | As strict as before? |
|---|---|
| 71afcdfa: [the simulated operator](bugs/voters-await-a-half-bad-standby.md) | It excuses one more case, and rightly. I replayed seed 2064: both servers of the second site say `known_bad`, so the assumption of current voters at two sites fails, and no promise is broken. Its count of lost disks is just the product's `heirs_needed`. Otherwise it is stricter. The manual had only a site that stays away, and now has this too. |
| 08454511: the bound under short terms | **No.** The limit went from 60 terms to 447 with the product's, which is a weaker promise, though 0.8.0 had none. `VeryShortTerms` now spares the agent, so nothing tests that slowed time moves in terms of under a tick. The far holder's test is stricter. |
| `AnAgentDoesNotSaySo...` looks before the crashes end | Its own claim is tested, but that **hid a real failure**. With its first timing a live holder expires in 3 seeds of 30, which I ran. [That bug](bugs/short-terms-expire-distant-sessions.md) now has an expected failure. |
| 7c4d6c73: reads across a purge | Weaker than the expected failure, as its journal says: one such read still passes every kill, and others like it wait. The harm that was reported, to unrelated reads, is tested. |
| 87090a22: a change of rights | Yes. The case that was dropped demanded the bug. Both ways of losing a right still conflict, and each harmless change is tried with a rival too. `ConflictWatch` still excuses any conflict after a change of rights, so random seeds wouldn't see that bug return. |
| 6d375de9: sums in parts | Stricter, with the two gaps that are named above. |
| 03c072e1: the lists of lost writes | Stricter. Each excused write is named, and the list must own up to it. A call under two leaders must now be judged, and not just marked. In format 6 that is an expected failure. |
| 01fb7049: [lost disks beside a relieved arbiter](bugs/two-lost-disks-of-four-voters.md) | Fewer faults, and rightly: of three or four votes, the assumptions allow one. |
| [A block's extra read](bugs/follow-up-read-taken-for-earlier.md) | Weaker, and rightly: the manual lets a try see values that never held together, and the commit is still checked. It also frees writes that were under way, which the failure didn't need. |
| f82ce462: `ALeaderPassesOverAVoterWhoseDiskIsNearlyFull` | **No.** It takes `unavailable` for all of its first 6 s, and not just at the handover. Its own claim, the choice of heir, is as strict, and writes must succeed afterwards. [The refusal](bugs/new-leader-refuses-growth.md) has an expected failure. |
| d5c9d0a9: `LapsesIfTheHeirsAreHeldUp` waits 100 ms | **No.** A test's timing was changed to pass [a real fault](bugs/resume-just-after-promote.md). That has an expected failure, but only of the terms, so no story shows the stop. Its `resume` is stricter otherwise. |
| f944bbed: `test_so_does_a_lock_with_a_timeout` takes in its expected failure | Not quite. That allowed eight tries, and this allows 120 s. On a busy machine the rival may miss one of so many, and the bug would then pass. |
| 28be8101: the names of stores and fallbacks | Yes. The patterns match the same files as before. |

| Argument | Verdict |
|---|---|
| [K21](bugs/k21-commits-wait-for-a-rebuild.md) | **It shows no necessity.** Case 1 is sound, but waits for a silent voter and not for a copy, so it isn't this bug. Cases 2 and 3 are true histories beyond the assumptions, and so only good reasons for a choice. K21 is open. |
| [K13, the warning](bugs/k13-warning-left-out-after-unlock.md) | Sound. I found each condition in `heir_after`, `succession_of` and `heir_to`. It had left out that the waiter's writes wait for the expiry. No test looks at the missing warning itself. |
| [K13, the feed](bugs/k13-feed-gives-net-effect.md) | Sound for "every committed change", and 0.8.0 said so too. But an M program never asked for those transactions, so an audit gets less than from GT.M's journal. No test that it names runs M. |
| [`promote` beside `site resume`](bugs/promote-races-resume.md) | Sound for servers that both commands reach. If `site resume` reaches no heir, it still rests on the operator's word, [and on the clocks](bugs/resume-just-after-promote.md). |
| e84fb50a: doubt reaches to "the nearest" jump, not "any" | The old word was false, and never released. But what the new one admits is [a wrong restore](bugs/later-outage-hides-jump.md), where 0.8.0 promises a refusal. I showed it on real processes, and 98f95b1a fixed it. What is left, for setbacks of up to 3 s, is in the README. |

## With no second reader

`test_revoke_goes_by_the_name_in_a_certificate_and_not_by_its_file` failed once, as a server left its mark of a run beside the certificates between the test's two listings. It now waits for every server's mark first, and compares the same listings.
