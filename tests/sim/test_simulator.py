"""Runs the simulator's random seeds, and shows that they catch each planted bug."""

import os
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
SIMULATOR = Path(os.environ.get("LARCH_BINARY", ROOT / "build" / "larch")).with_name("larch_sim")
SEARCHED_SEEDS = 20000

# What each bug of src/base/planted.h must be caught as.
SYMPTOMS = {
    "ack_before_sync": "before it was on two disks",
    "forget_replies": "wrong reply|stale or wrong read",
    "vote_from_old_disk": "committed another entry|has two leaders|a lease after a later term",
    "expire_early": "ms after its renewal",
    "fresh_is_committed": "stale news",
    "fresh_when_deposed": "stale news",
    "fresh_by_follower": "stale news",
    "fresh_by_earlier_question": "stale news",
    "drop_range_untold": "wrong news",
    "news_passes_logged_write": "wrong news",
    "news_without_expiry": "passed the expiry",
    "fill_ahead_of_news": "wrong news|stale news",
    "fill_passes_applied_write": "wrong news",
    "fill_passes_logged_write": "wrong news",
    "resume_from_own_position": "wrong news",
    "lose_recall": "stale or wrong read",
    "lose_lapsed_recall": "stale or wrong read",
    "lease_what_is_written": "stale or wrong read|can hide a logged write",
    "mend_with_some_writes": "stale or wrong read",
    "refill_past_writes": "stale or wrong read|can hide a logged write",
    "stale_cache_lease": "stale or wrong read",
    "serve_uncommitted_log": "before it was on two disks|committed another entry",
    "time_out_heir": "a grant was undone|wrong word on the last holder",
    "pass_heir": "a grant was undone|conflicting locks|fencing number",
    "keep_deadlock": "an action never ended",
    "reuse_fence": "fencing number",
    "forget_deposits": "it never applied",
    "bring_past_writes": "stale or wrong read|can hide a logged write",
    "keep_returned_range": "stale or wrong read",
    "serve_below_floor": "stale or wrong|an answer of no instant|not serial",
    "patch_under_copies": "stale or wrong|an answer of no instant|not serial",
    "keep_dropped_ranges": "is not the tree as of",
    "read_past_receipt": "stale or wrong read",
    "receipt_before_sync": "it never applied",
    "preview_past_write": "wrong reply",
    "preview_past_lock": "wrong reply|conflicting locks|a grant was undone|fencing number|on the last holder",
    "fence_too_low": "wrong reply|fencing number",
    "skip_barrier": "it never applied|overtaken by a later call|stale or wrong read",
    "outlive_failed_batch": "applied after its session expired|renewal|wrong word on the last holder",
    "orphan_covered_lock": "hold conflicting locks",
    "restamp_recalled": "not serial|stale or wrong read",
    "stamp_answer_late": "not serial",
    "judge_before_recalls": "not serial",
    "trust_other_term": "not serial",
    "forget_window": "not serial",
    "forget_finer_writes": "not serial",
    "replay_unproven": "not serial",
    "refuse_replay": "it never applied",
    "commit_past_holder": "under another's lock",
    "unlock_in_failed_try": "wrong locks",
    "keep_undone_writes": "wrote otherwise than its program",
    "clock_passes_writes": "has a late write",
    "clock_passes_transaction": "has a late write",
    "give_up_sent_writes": "was rewound, though",
    "keep_locks_in_advance": "wrong locks",
    "keep_rolled_back_locks": "wrong locks",
    "keep_rewound_output": "wrong output",
    "output_passes_commit": "rewound past its output|has a late write",
    "write_passes_output": "passed its output",
    "sum_passes_output": "passed its output",
    "lock_passes_output": "passed its output",
    "transaction_passes_output": "passed its output",
    "any_global_is_scratch": "passed its output",
    "forget_lost_output": "output that was lost",
    "memo_outlives_write": "not serial|an answer of no instant",
    "ignore_input": "an answer of no instant",
    "take_earlier_request": "an answer of no instant",
    "reply_leaves_floor": "an answer of no instant",
    "read_across_instants": "an answer of no instant",
    "block_reads_across_instants": "had answers of no instant",
    "renew_changed_reads": "not serial|an answer of no instant",
    "unlock_before_commit": "applied while another had its lock",
    "count_old_process": "committed another entry|has two leaders|during the lease",
    "commit_at_one_site": "before it was at two sites",
    "keep_at_one_site": "before it was bound for two sites",
    "vouch_with_too_few": "committed another entry|has two leaders|which was committed",
}
# Those that random seeds reach too seldom, and the scripted story that catches each.
STORIES = {
    "keep_given_up_locks": ("GivenUpRun.LeavesNoLockBehind", "wrong locks"),
    "stand_below_floor": ("AReadBeforeAGrantIsChecked", "the last holder's write was missed"),
    "early_reads_outlast_copies": ("NoCopyIsOlderThanAnEarlierAnswer", "an answer of no instant"),
    "read_when_deposed": ("ADeposedLeaderDoesNotCallASessionExpired", "was told expired"),
    "share_earlier_wish": ("ANeighboursEarlierRequestIsNotFresh", "an earlier request passed for fresh"),
    "answer_leaves_floor": ("NoCopyIsOlderThanAnEarlierAnswer", "half of a commit was seen"),
    "second_is_no_input": ("SoIsANewSecond", "a later second missed the write"),
    "remember_past_input": ("NorDoesATurnsAnswerOutlastOne", "a turn's answer outlasted an input"),
    "trust_for_ever": ("ALoopWithNoInputSeesAWriteSoon", "the loop missed the write"),
    "date_early_read_by_claim": ("ATurnDoesNotVouchForEarlyReads", "not serial"),
    "time_lock_from_checkpoint": ("NorWhileItsOwnEarlierWritesWait", "may have been free meanwhile"),
    "pass_berth": ("ThoseWhoAreGrantedTogetherGoInTheirOrder", "passed a waiter"),
    "claim_out_of_berth_order": ("ThoseWhoAreGrantedTogetherGoInTheirOrder", "they went out of order"),
    "keep_berth": ("AlsoAsItsBerthComesWhichIsThenGivenBack", "has kept a berth"),
    "await_slow_turn": ("CarriesItsPeakThoughOneSaveInFiftyStalls", "figures.p99"),
    "lease_unlisted": ("AnAgentThatTheFollowersKnowNothingOfGetsNoLease", "stale or wrong read"),
    "await_one_holder": ("ALeaseIsWaitedOutIfItsHolderHearsOfNoNewLeader", "a lease was not waited out"),
    "let_jobs_rush": ("YieldToAPersonAndStillGoOn", "a person waited for the jobs"),
    "heed_one_agent": ("OneAgentOfTwoMovesNothing", "one agent moved the lead"),
    "forget_slow_leaders": ("SlownessThatFollowsTheLeadMovesItOncePerServerInAMinute", "terms_led"),
    "lengthen_silent_lease": ("ADeadOrFrozenHoldersLockEndsAfterTenSeconds", "a silent holder kept its lock"),
    "keep_short_leases": ("ALeaseThatIsNearlyOverLastsFiveSecondsUnderANewLeader", "ms after its term began"),
    "news_across_rebuild": ("AServerThatIsRebuiltEndsItsSubscriptions", "wrong news"),
    "resume_other_history": ("RangesOfAnotherHistoryAreNotResumed", "wrong news"),
    "resume_past_rights": ("NorAreThoseThatItMayNoLongerRead", "without the right"),
    "serve_out_of_touch": ("AFollowerThatIsCutOffServesNoOldRights", "without the right"),
    "bring_what_is_written": ("NoRecordIsBroughtPastAWrite", "stale or wrong read"),
    "foretell_past_rights": ("NoneTellsOfRangesBeyondTheRights", "a hidden range was foretold"),
    "pursue_past_rights": ("NoneIsBroughtFromBeyondTheRights", "a hidden record was brought"),
    "arbiter_drops_early": ("AVoterGetsWhatOnlyTheArbiterHas", "the other site did not take over"),
    "vouch_while_votes_change": ("NobodyVouchesAloneWhileAVoteIsGivenBack", "two elected without the writes"),
    "promote_at_once": ("ALockThatOnlyTheOldSiteKnowsIsWaitedOut", "two sessions hold one lock"),
    "promote_too_few": ("TwoOfFiveAreTooFew", "two sites serve"),
    "promote_within_site_lease": ("ALockThatWasTakenAtTheEndOfTheSiteLease", "two sessions hold one lock"),
    "count_emptied_heirs": ("AnEmptiedHeirIsNoWitnessForAReplacedTiebreaker", "two sites serve"),
    "pass_later_history": ("AStandbyThatMissedAForcedElection", "a listed write is back"),
    "go_on_alone_untold": ("TheLastResortTellsAThirdPlaceThatItsLeaderCannotReach", "two sites serve"),
    "commit_alone_unheard": ("ASiteCommitsAloneOnlyOnceTheThirdPlaceKnows", "was to lose nothing"),
    "keep_log_without_proof": ("BeforeThatRuleTheThirdPlaceProvesNothing", "both kept and listed"),
    "list_replayed_calls": ("NoReplayedCallIsListedAfterAPowerCut", "both kept and listed"),
    "promote_the_removed": ("AStandbyThatWasRemovedWhileItWasOff", "They were removed"),
    "promote_by_a_forgetful_tiebreaker": ("NorByOneWhoseDiskIsFromBeforeThat", "may have forgotten"),
    "hear_the_unfenced": ("AFencedServerTellsTheOthers", "it followed"),
    "forget_fence": ("AFenceOutlastsARestart", "two sites serve"),
    "serve_without_site_lease": ("AMainSiteThatIsOnlyCutOffNeverServes", "two sites serve"),
    "vouch_without_site_lease": ("OneThatReturnsWithAnOldOrEmptyDisk", "two sites serve"),
    "trust_a_forgetful_site": ("NorDoesAnHeirThatReturnsWithOne", "two sites serve"),
    "obey_the_tiebreaker": ("ItsKeyLeadsNobody", "the tiebreaker was obeyed"),
    "trust_a_forgetful_tiebreaker": ("OneThatReturnsWithAnOldOrEmptyDisk", "two sites serve"),
    "drop_grantors_unheard": ("AStandbyThatIsRemovedWithinTheLastLease", "two sites serve"),
    "keep_uncommitted_in_epoch": ("CallsThatTwoLeadersEndedDifferentlyAreListed/",
                                  "was refused, and is kept"),
    "replay_into_epoch": ("ARefusedBookingIsNotReplayedFromItsDeposit", "both kept and listed"),
    "cut_without_listing": ("TheHeirsListWhatTheyGiveUp", "neither kept nor listed"),
    "part_without_deposits": ("AWriteThatOnlyAKeeperStillHasIsListed", "neither kept nor listed"),
    "list_deposits_from_behind": ("AKeeperThatWasLostFirstListsNoDeposit", "both kept and listed"),
    "keep_overtaken_list": ("AListIsCorrectedOnceARivalPromotion", "both kept and listed"),
    "restart_without_standby": ("AnOldSiteThatRestartsAloneWaitsForTheStandby", "two sites serve"),
    "elect_while_votes_change": ("TwoDoNotElectPastAThird", "two elected without the writes"),
    "elect_beside_an_empty_disk": ("NorDoesAnOldDiskBesideAServer", "two elected without the writes"),
    "recover_at_once": ("ADepositThatNoLeaderSawWaitsOutTheCachesThatHideIt", "stale or wrong read"),
    "follow_other_history": ("IsNotAppliedToAStoreOfAnotherHistory", "two histories were joined"),
    "hide_partial_catch_up": ("AGapOnEveryServerCostsACopy", "behind Raft's back"),
    "catch_up_unflushed": ("ACrashJustAfterCatchingUpLosesNoStore", "ends before the log begins"),
    "keep_conflicts": ("NoSumIsToldIfTheKeeperHasTheIncrementsInAnotherOrder", "wrong reply"),
    "replay_waiting_lock": ("TheDepositOfAWaitDoesNotUndoItsEarlyGrant", "a grant was undone"),
    "put_off_heir": ("NobodyPassesItWhileOtherWaitsArePutOff", "hold conflicting locks"),
    "clear_unheard_warning": ("ACancelThatCrossesAnExpiry", "wrong word on the last holder"),
    "answer_out_of_turn": ("AnAgentAnswersASessionsCallsInOrder", "stale or wrong read"),
    "ignore_removals": ("OnlyARemovalConflictsWithHavingSeenThatASubtreeExists", "not serial"),
    "trust_missed_writes": ("ALeaderThatHasMissedAWriteFindsItByValue", "not serial"),
    "trust_guesses": ("AValueThatWasHandedOnCountsForNothingIfItsWriteFails", "not serial"),
    "keeper_ignores_reads": ("NorBehindOneThatTheLeaderHasLoggedAfterIt", "it never applied"),
    "tell_behind_unlogged": ("ADepositComesAfterAWriteAfterWhichItWasReadAsAbsent", "stale or wrong read"),
    "write_past_claim": ("ASlowFourthTrySucceedsAmongPlainIncrementsAndOthersPass", "the fourth try failed"),
    "write_under_purge": ("APurgeSparesLaterWritesThoughItsLeaderDies", "stale or wrong read"),
    "keep_outdated_sums": ("IncrementsThatWereWorkedOutAheadLoseNoOthers", "the feed keeps is wrong"),
    "relock_past_waiter": ("ALoopOfUnlockAndRelockLetsAWaiterIn", "the waiter was passed"),
    "unlock_though_refused": ("ARefusedRunsUnlockGrantsNothing", "a refused run unlocked"),
    "send_visits_once": ("TheLogGetsExactlyWhatSessionsTouched", "the record of access differs"),
    "reprieve_holder": ("OneThatUnlockedInARunThatNeverAppliedExpires", "outlived its lease"),
    "commit_past_next_holder": ("NoCommitPassesTheNextHolder", "applied while another had its lock"),
    "keep_deposits_of_reprieved": ("ASilentProcessLeavesNoDeposit", "a deposit outlived the lease"),
    "swallow_warning": ("NoWarningIsSwallowed", "had no warning"),
    "stray_unlock": ("TasksExcludeEachOtherAndNoneAborts", "two tasks hold conflicting locks"),
    "routine_ignores_assumptions": ("NorOnceARoutineHasBeenLoaded/", "told too soon"),
    "clock_ignores_assumptions": ("TimeRisesUnderALockPastAnUnlock/", "time ran backwards"),
    "log_past_deadline": ("ARunThatIsHeldUpOnItsWayIsRewound", "has a late write"),
    "deadline_before_recalls": ("SoIsOneThatWaitsForARecall", "has a late write"),
    "deadline_in_escrow": ("NoLaterLeaderAppliesOneThatTheLastNeverLogged", "has a late write"),
    "resend_without_deadline": ("NoLaterLeaderAppliesOneThatTheLastNeverLogged", "has a late write"),
    "only_writes_have_deadlines": ("SoIsOneThatOnlyLocks", "time ran backwards"),
    "stamp_ignores_drift": ("ClocksThatDriftLetNoneThrough", "has a late write"),
    "read_past_logged_write": ("NobodyWhoReadsInALaterSecond", "a later second missed the run"),
    "lock_past_claim": ("AClaimDelaysALockCallWithNoTimeoutButNeverFailsIt", "a lock call passed a claim"),
    "use_ended_lease": ("AnAgentThatIsRecalledOftenEndsItsLease", "stale or wrong read"),
    "trust_stale_ruling": ("OneThatHasEndedMeanwhileFailsNobody", "a deadlock that is none"),
}
# A test of the state machine catches these too.
UNIT_TESTS = {"trust_stale_ruling": "Locking.ADeadlockThatHasEndedWhenItsRulingIsLoggedFailsNobody"}


def simulate(*arguments, plant="none"):
    return subprocess.run([SIMULATOR, *map(str, arguments)], env={**os.environ, "LARCH_PLANT": plant},
                          capture_output=True, text=True, check=False)


def test_random_faults_break_no_promise_and_reach_the_rare_paths():
    run = simulate("--seeds", 1500, "--tallies")
    assert run.returncode == 0, run.stdout
    tallies = {what: int(count) for count, what in re.findall(r"^ +(\d+) (.+)$", run.stdout, re.MULTILINE)}
    for what in ["snapshots installed", "torn writes", "unverified starts", "sessions expired",
                 "repeats answered from stored replies", "refusals for overload", "orders done: member_add",
                 "starts with the store ahead of the log", "digests compared", "ranges recalled",
                 "starts with a log and no store", "flawed stores replaced", "requests warmed",
                 "ranges retired to make room", "catch-ups from kept log", "kept log found rotten",
                 "elections won by arbiters", "arbiters that skipped ahead",
                 "steady memberships with a vote suspended", "orders done: member_set",
                 "orders done: site_prefer",
                 "agents: refusals", "agents: reads_cached", "agents: revalidations",
                 "agents: keys_left_out", "agents: refills", "agents: ranges_brought",
                 "agents: resumptions", "agents: ranges_dropped", "copies held against the log",
                 "agents: mends", "agents: records_followed",
                 "writes refused for want of disk space", "writes that were refused unheard, and sent again",
                 "agents: fetches_with_locks", "locks handed over", "grants told before their commit",
                 "early grants that a new leader inherited", "early grants that the log numbered otherwise",
                 "rulings: deadlock", "rulings: excuse", "rulings: insist", "rulings: relent",
                 "grants after an expired holder", "recalls ahead of writes",
                 "told writes that committed after their lock had passed on",
                 "reads from a client's cache",
                 "locks told from escrow", "sums and conditions told before their commit", "deposits refused",
                 "writes told before their commit", "reads behind receipts",
                 "barriers", "batches of several writes", "batches that failed", "covered locks",
                 "covered locks that outlived their cover",
                 "sessions closed after a failed batch",
                 "transactions committed in parts", "transactions in conflict", "tries on uncommitted values",
                 "transactions tested by their proofs", "transactions told before their commit",
                 "read-only transactions that took no trip", "conflicts with a rival that applied",
                 "spans that the leader called unwritten",
                 "blocks committed", "blocks tried again", "lock counts checked for blocks",
                 "runs committed", "tries of M: refused", "tries of M: uncuttable", "tries of M: fell_back",
                 "runs that ended before a call", "guesses from agents", "commits that kept locks",
                 "awaited transactions of M committed", "restarts that M saw", "restarts that M was refused",
                 "reads that a run repeated",
                 "outputs that joined a run", "scratch writes that passed output",
                 "writes refused after lost output",
                 "outputs that M held back", "outputs and readings of the clock after writes",
                 "errors that M trapped: cancelled", "errors that M trapped: denied",
                 "errors that M trapped: unavailable",
                 "readings of the clock under assumed locks", "readings of the clock after guesses",
                 "agents called back from a silent follower",
                 "unleased reads", "writes sent as news", "ranges dropped by news",
                 "news ahead of the commit", "writes missed while changing servers",
                 "writes denied", "batches denied", "deposits that were kept under old rights",
                 "requests recovered after a receipt", "requests recovered without a receipt"]:
        assert tallies.get(what, 0) > 0, what


def test_seeds_replay_exactly_in_another_process():
    first, second = (simulate("--seeds", 100, "--jobs", jobs).stdout for jobs in (1, 2))
    assert "fingerprint" in first
    assert first == second


def test_every_planted_bug_has_a_symptom_here():
    header = (ROOT / "src" / "base" / "planted.h").read_text()
    # test_gtm_rewind.py has the rest.
    assert set(re.findall(r"^  (?!rewind_)(\w+),$", header, re.MULTILINE)) == {
        "none", *SYMPTOMS, *STORIES, *UNIT_TESTS}


def failures(bug: str) -> Iterator[tuple[int, str]]:
    """Each seed that fails with the bug planted, in order, and its verdict."""
    seed = 0
    while seed < SEARCHED_SEEDS:
        search = simulate("--seed", seed + 1, "--seeds", SEARCHED_SEEDS - seed, "--max-failures", 1,
                          "--jobs", 1, plant=bug)
        failure = re.search(r"seed (\d+) FAILED at .*", search.stdout)
        if not failure:
            assert search.returncode == 0, search.stdout
            return
        seed = int(failure[1])
        yield seed, failure[0]


@pytest.mark.planted
@pytest.mark.parametrize("bug", SYMPTOMS)
def test_a_planted_bug_is_caught_and_its_seed_replays(bug):
    # One bug can break several promises, and any change to the code shifts which of them breaks first.
    for seed, verdict in failures(bug):
        print(verdict)
        assert verdict in simulate("--seed", seed, plant=bug).stdout
        assert simulate("--seed", seed).returncode == 0
        if re.search(SYMPTOMS[bug], verdict):
            return
    pytest.fail(f"no seed was caught as: {SYMPTOMS[bug]}")


@pytest.mark.planted
@pytest.mark.parametrize("bug", STORIES)
def test_a_planted_bug_is_caught_by_its_story(bug):
    name, symptom = STORIES[bug]
    story = subprocess.run([SIMULATOR.with_name("test_sim"), f"--gtest_filter=*{name}*"],
                           env={**os.environ, "LARCH_PLANT": bug}, capture_output=True, text=True,
                           check=False)
    assert symptom in story.stdout, story.stdout


@pytest.mark.planted
@pytest.mark.parametrize("planted, name", UNIT_TESTS.items())
def test_a_planted_bug_is_caught_by_its_unit_test(planted, name):
    for bug, verdict in ("none", "[       OK ]"), (planted, "[  FAILED  ]"):
        run = subprocess.run([SIMULATOR.with_name("test_state"), f"--gtest_filter={name}"],
                             env={**os.environ, "LARCH_PLANT": bug}, capture_output=True, text=True,
                             check=False)
        assert f"{verdict} {name}" in run.stdout, run.stdout
