"""Runs a short share of the fault rig, and shows that it catches each planted bug."""

import collections
import json
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from cluster import ROOT
from nemesis import ESCROW_FAULTS, LANES

HERE = Path(__file__).parent

PLANTED_ROUND = 12  # Seconds.
LOST_DEPOSIT = "linearizable|locks-come-free"  # A set is lost, or an unlock.
# The faults that bring each bug of src/base/planted.h out, and the promise that it must be caught breaking.
PLANTS = {
    "ack_before_sync": (["power_loss_all"], "linearizable"),
    "forget_replies": (["reset_connections"], "linearizable"),
    "read_when_deposed": (["zombie_leader"], "linearizable"),
    "vote_from_old_disk": (["amnesia"], "linearizable"),
    "vouch_with_too_few": (["amnesia"], "linearizable"),
    "expire_early": (["freeze_client"], "no-live-session-expires"),
    "lose_recall": ([], "linearizable"),
    "lose_lapsed_recall": ([], "linearizable"),
    "lease_what_is_written": ([], "linearizable"),
    "stale_cache_lease": (["cut_agent"], "linearizable"),
    "forget_deposits": (["strand_leader"], LOST_DEPOSIT),
    "receipt_before_sync": (["strand_in_blackout"], LOST_DEPOSIT),
    "read_past_receipt": ([], "linearizable"),
    "bring_past_writes": ([], "linearizable"),
    "keep_returned_range": ([], "linearizable"),
    "skip_barrier": ([], "linearizable"),
    "orphan_covered_lock": ([], "locks-never-overlap"),
}
IN_ESCROW = ["forget_deposits", "receipt_before_sync", "read_past_receipt"]
AT_HOT_LOCKS = ["bring_past_writes", "keep_returned_range"]
IN_A_CROWD = ["lose_lapsed_recall"]  # With no fault, only there does a lease lapse.
# A server that knows the lost writes to be committed stops, which ends the run before its history is checked.
STOP_A_SERVER = ["vote_from_old_disk", "vouch_with_too_few"]
# These need the leader lost within a commit of an early grant, or a read in the last moments of a cache's
# lease. Only the simulator can aim that well.
LEFT_TO_THE_SIMULATOR = ["time_out_heir", "reuse_fence", "recover_at_once"]
# The rig's agents are never idle between recalls.
LEFT_TO_THE_SIMULATOR += ["use_ended_lease", "refill_past_writes", "mend_with_some_writes"]
# These need a race between the leader's and a keeper's view of the same calls, which it can aim at too.
LEFT_TO_THE_SIMULATOR += ["keep_conflicts", "preview_past_lock", "fence_too_low", "replay_waiting_lock",
                          "answer_out_of_turn"]
# These need a lock to change hands, or a wait to end, within one commit of another event.
LEFT_TO_THE_SIMULATOR += ["pass_heir", "put_off_heir", "trust_stale_ruling", "clear_unheard_warning"]
LEFT_TO_THE_SIMULATOR += ["keep_deadlock"]  # queues.py makes rings, but plants nothing.
# Its rounds write too little for any log to be cut.
LEFT_TO_THE_SIMULATOR += ["follow_other_history", "hide_partial_catch_up", "catch_up_unflushed",
                          "serve_uncommitted_log"]
# These need a subscriber that checks each position, and moves between servers at the wrong moment.
LEFT_TO_THE_SIMULATOR += ["fresh_is_committed", "fresh_when_deposed", "fresh_by_follower",
                          "fresh_by_earlier_question", "drop_range_untold", "news_passes_logged_write",
                          "news_without_expiry", "news_across_rebuild", "fill_ahead_of_news",
                          "fill_passes_applied_write", "fill_passes_logged_write", "resume_from_own_position",
                          "resume_other_history", "resume_past_rights", "serve_out_of_touch"]
# These need a holder of a lease to be cut off in the moment of a failover.
LEFT_TO_THE_SIMULATOR += ["lease_unlisted", "await_one_holder"]
# This needs a lease to be nearly over at a change of leader.
LEFT_TO_THE_SIMULATOR += ["keep_short_leases", "lengthen_silent_lease"]
# Only M processes wait for berths.
LEFT_TO_THE_SIMULATOR += ["pass_berth", "claim_out_of_berth_order", "keep_berth"]
# The rig moves no name.
LEFT_TO_THE_SIMULATOR += ["count_old_process"]
# These need a site that never returns, or an absence of 256 MiB of log or 30 seconds.
LEFT_TO_THE_SIMULATOR += ["commit_at_one_site", "keep_at_one_site", "arbiter_drops_early",
                          "vouch_while_votes_change"]
# These need a promotion to race with the old site.
LEFT_TO_THE_SIMULATOR += ["promote_at_once", "promote_too_few", "promote_within_site_lease",
                          "promote_the_removed", "promote_by_a_forgetful_tiebreaker", "hear_the_unfenced",
                          "forget_fence", "serve_without_site_lease", "vouch_without_site_lease",
                          "trust_a_forgetful_site", "trust_a_forgetful_tiebreaker", "drop_grantors_unheard",
                          "part_without_deposits"]
LEFT_TO_THE_SIMULATOR += ["keep_uncommitted_in_epoch", "replay_into_epoch", "cut_without_listing"]
LEFT_TO_THE_SIMULATOR += ["obey_the_tiebreaker"]  # It needs a forged message.
# These need a flood that outruns the leader's window, a keeper's race, or a lock that a commit takes.
LEFT_TO_THE_SIMULATOR += ["forget_window", "keeper_ignores_reads", "tell_behind_unlogged",
                          "commit_past_holder"]
# This needs a server to restart and lead within one transaction.
LEFT_TO_THE_SIMULATOR += ["trust_missed_writes"]
# This needs a merge into what a transaction has read.
LEFT_TO_THE_SIMULATOR += ["forget_finer_writes"]
# The simulator has a model of each block's levels and locks.
LEFT_TO_THE_SIMULATOR += ["unlock_in_failed_try", "keep_undone_writes"]
# The rig's transactions are too small.
LEFT_TO_THE_SIMULATOR += ["write_under_purge", "keep_outdated_sums"]
# Each needs one exact order of a run and a lock call.
LEFT_TO_THE_SIMULATOR += ["relock_past_waiter", "unlock_though_refused", "swallow_warning", "lock_past_claim",
                          "read_past_logged_write"]
# Only the M library reads without a lease.
LEFT_TO_THE_SIMULATOR += ["serve_below_floor", "share_earlier_wish",
                          "patch_under_copies", "keep_dropped_ranges"]
# This needs one of the few M processes that ask for reprieves to freeze just while it holds a lock.
LEFT_TO_THE_SIMULATOR += ["reprieve_holder"]
# The rig names no charts.
LEFT_TO_THE_SIMULATOR += ["send_visits_once"]
# Only the M library's commits have deadlines.
LEFT_TO_THE_SIMULATOR += ["clock_ignores_assumptions", "log_past_deadline", "deadline_before_recalls",
                          "deadline_in_escrow", "resend_without_deadline", "only_writes_have_deadlines",
                          "stamp_ignores_drift"]
# These are in the M library, which the rig's clients don't use.
LEFT_TO_THE_SIMULATOR += ["clock_passes_transaction", "clock_passes_writes", "give_up_sent_writes",
                          "keep_given_up_locks", "keep_locks_in_advance", "keep_rewound_output",
                          "output_passes_commit", "write_passes_output", "sum_passes_output",
                          "lock_passes_output", "memo_outlives_write", "routine_ignores_assumptions",
                          "keep_rolled_back_locks", "read_across_instants", "renew_changed_reads",
                          "block_reads_across_instants", "commit_past_next_holder",
                          "unlock_before_commit", "time_lock_from_checkpoint", "await_slow_turn"]
# Only M processes read without a lease.
LEFT_TO_THE_SIMULATOR += ["ignore_input", "second_is_no_input", "trust_for_ever",
                          "remember_past_input", "take_earlier_request", "answer_leaves_floor",
                          "reply_leaves_floor", "stand_below_floor",
                          "early_reads_outlast_copies", "date_early_read_by_claim"]
# These need agents that disagree about a slow leader, or slowness that follows the lead.
LEFT_TO_THE_SIMULATOR += ["heed_one_agent", "forget_slow_leaders"]
# This one only makes people wait, and the rig sets no limit that tight.
LEFT_TO_THE_SIMULATOR += ["let_jobs_rush"]
# The rig's records hold no pointers.
LEFT_TO_THE_SIMULATOR += ["bring_what_is_written", "pursue_past_rights", "foretell_past_rights"]
# Each needs servers to be lost, and to return, in one exact order.
LEFT_TO_THE_SIMULATOR += ["list_deposits_from_behind", "keep_overtaken_list", "restart_without_standby",
                          "elect_while_votes_change", "elect_beside_an_empty_disk"]
# These need a site to be cut off, and to return, at one exact moment.
LEFT_TO_THE_SIMULATOR += ["pass_later_history", "go_on_alone_untold", "commit_alone_unheard",
                          "keep_log_without_proof", "count_emptied_heirs", "list_replayed_calls"]
# This needs a process with a reprieve to die while a call of its own is in escrow.
LEFT_TO_THE_SIMULATOR += ["keep_deposits_of_reprieved"]
# The rig's tasks share no session.
LEFT_TO_THE_SIMULATOR += ["stray_unlock"]
# The rig's M programs print nothing that it checks.
LEFT_TO_THE_SIMULATOR += ["transaction_passes_output", "any_global_is_scratch", "forget_lost_output"]
LEFT_TO_TRANSACTIONS = {  # Each with the faults that bring it out.
    "restamp_recalled": [], "stamp_answer_late": [], "judge_before_recalls": [], "ignore_removals": [],
    "trust_guesses": [], "write_past_claim": [], "trust_other_term": ["transfer"],
    "replay_unproven": ["strand_leader"], "refuse_replay": ["strand_leader"]}
LEFT_TO_THE_LEDGER = ["preview_past_write", "outlive_failed_batch"]


@pytest.fixture
def folder(tmp_path_factory):
    """Short enough for sockets, and kept, with the evidence of a failure."""
    return tmp_path_factory.mktemp("rig")


def run(script, *words, plant="none"):
    done = subprocess.run([sys.executable, HERE / script, *map(str, words)], text=True,
                          env={**os.environ, "LARCH_PLANT": plant}, capture_output=True)
    print(done.stdout, done.stderr)
    return done


def counts_of_a_good_run(folder, *words):
    rig = run("rig.py", "--dir", folder, *words)
    assert rig.returncode == 0
    return collections.Counter({name: int(count) for name, count in re.findall(r"(\w+)=(\d+)", rig.stdout)})


@pytest.mark.parametrize("servers, seed", [(3, 1), (5, 2)])
def test_random_faults_break_no_promise(folder, servers, seed):
    counts = counts_of_a_good_run(folder, "--servers", servers, "--seed", seed, "--seconds", 30,
                                  "--pause", 15, "--clinic-rate", 1000)
    for names in LANES.values():
        assert any(counts[name] for name in names), names
    for name in ["grants", "lock_timeout", "condition_failed", "reads_of_copies",
                 "omi_ok", "omi_grants", "gtm_ok", "gtm_grants", "gtm_condition_failed", "deferred_calls",
                 "covered_grants"]:
        assert counts[name], name


@pytest.mark.parametrize("layout, faults, awaited", [
    ("vv|vv|a", ["lose_site", "strand_arbiter"], ["served_without_main", "strand_arbiter", "split_sites"]),
    ("vvv|rrr|t", ["lose_site", "move_site"], ["moves_done", "split_sites"])])
def test_lost_split_and_moved_sites_break_no_promise(folder, layout, faults, awaited):
    counts = counts_of_a_good_run(folder, "--layout", layout, "--seed", 1, "--seconds", 20, "--pause", 15,
                                  "--clinic-rate", 0, "--clients", "library", "--until", *awaited,
                                  "--faults", "split_sites", *faults)
    assert all(counts[name] for name in awaited)


def test_hot_locks_change_hands_soundly_among_every_kind_of_client(folder):
    counts = counts_of_a_good_run(folder, "--seed", 3, "--seconds", 15, "--clinic-rate", 0, "--hot-locks",
                                  "--faults", "crash", "transfer", "reset_connections", "crash_agent")
    assert counts["grants"] and counts["gtm_grants"] and counts["cancelled"] and counts["early_grants"]


def test_m_programs_with_the_library_outlive_their_agents_and_bear_forks_and_interrupts(folder):
    counts = counts_of_a_good_run(folder, "--seed", 12, "--seconds", 20, "--clinic-rate", 0, "--clients",
                                  "gtm", "--faults", "crash_agent", "stop_agent", "freeze_client", "transfer")
    assert counts["crash_agent"] + counts["stop_agent"] and counts["gtm_jobs"] and counts["gtm_interrupts"]


def test_calls_that_go_through_followers_break_no_promise(folder):
    counts = counts_of_a_good_run(folder, "--seed", 4, "--seconds", 20, "--pause", 15, "--clinic-rate", 0,
                                  "--through-followers", "--faults", "crash", "slow_disk", "transfer",
                                  "cut_links", "bounce", "--until", "relayed_agents", "unleased_answers")
    assert counts["relayed_agents"] and counts["unleased_answers"]


def test_damaged_bytes_and_wrong_clocks_cost_only_connections(folder):
    counts = counts_of_a_good_run(folder, "--seed", 11, "--seconds", 15, "--pause", 15, "--clinic-rate", 0,
                                  "--clients", "library", "--far", "never", "--faults", "flip_bits",
                                  "wrong_clock")
    assert counts["bits_flipped"] and counts["wrong_clock"]


def test_a_write_that_is_refused_for_want_of_room_leaves_no_trace_through_failovers(folder):
    counts = counts_of_a_good_run(folder, "--seed", 13, "--seconds", 15, "--pause", 15, "--clinic-rate", 0,
                                  "--clients", "library", "--far", "only", "--faults", "nearly_full",
                                  "strand_leader", "transfer", "reset_connections")
    assert counts["nearly_full"] and counts["unavailable"]


def test_bad_blocks_on_every_server_at_once_need_no_operator(folder):
    counts = counts_of_a_good_run(folder, "--seed", 15, "--seconds", 15, "--pause", 15, "--clinic-rate", 1000,
                                  "--clients", "library", "--far", "never", "--faults", "rot",
                                  "--until", "tables_rotted")
    assert counts["tables_rotted"] >= 3


def test_bad_disks_and_clones_shape_no_answer(folder):
    counts = counts_of_a_good_run(folder, "--seed", 14, "--seconds", 20, "--pause", 15, "--clinic-rate", 0,
                                  "--clients", "library", "--far", "never", "--faults", "disk_errors",
                                  "damage", "clone", "--until", "stops_for_disk_errors", "damage", "clone")
    assert counts["stops_for_disk_errors"] and counts["damage"] and counts["clone"]


def test_a_revoked_agent_stays_out_while_servers_are_rebuilt(folder):
    counts = counts_of_a_good_run(folder, "--seed", 16, "--seconds", 15, "--pause", 15, "--clinic-rate", 0,
                                  "--clients", "library", "--far", "never",
                                  "--faults", "revoke", "empty_disk")
    assert counts["revoke"] and counts["empty_disk"]


def test_machines_whose_boot_clock_misses_a_pause_serve_nothing_stale(folder):
    counts = counts_of_a_good_run(folder, "--seed", 15, "--seconds", 15, "--pause", 15, "--clinic-rate", 0,
                                  "--far", "never", "--faults", "pause_server", "pause_agent")
    assert counts["pause_server"] and counts["pause_agent"] and counts["reads_of_copies"]


def test_asyncio_waiters_keep_their_order_and_rings_fail_through_faults(folder):
    queues = run("queues.py", "--dir", folder, "--seed", 1, "--seconds", 15,
                 "--faults", "crash", "strand_leader", "transfer", "reset_connections", "crash_agent")
    assert queues.returncode == 0 and "lines=" in queues.stdout and "rings=" in queues.stdout


def test_a_backup_taken_amid_faults_is_whole_and_fresh(folder):
    counts = counts_of_a_good_run(folder, "--seed", 5, "--seconds", 12, "--pause", 15, "--clinic-rate", 0,
                                  "--clients", "library", "--faults", "backup", "transfer", "cut_links")
    assert counts["backups_checked"]


@pytest.mark.parametrize("servers, seed", [(3, 6), (5, 7)])
def test_writes_told_from_escrow_outlive_their_leader(folder, servers, seed):
    counts = counts_of_a_good_run(folder, "--servers", servers, "--seed", seed, "--seconds", 20,
                                  "--pause", 15, "--clinic-rate", 1000, "--far", "only",
                                  "--faults", *ESCROW_FAULTS, "transfer", "crash_agent", "bounce")
    assert counts["receipts"] and counts["deposits"] and counts["reads_behind_receipts"]
    assert counts["strand_leader"] + counts["strand_in_blackout"]


def test_hot_locks_pass_on_early_beside_escrow_and_outlive_their_leader(folder):
    counts = counts_of_a_good_run(folder, "--seed", 10, "--seconds", 20, "--pause", 2, "--clinic-rate", 0,
                                  "--far", "only", "--hot-locks", "--faults", "strand_leader", "transfer")
    assert counts["early_grants"] and counts["receipts"] and counts["recalls_ahead"]


def test_a_slow_keeper_is_replaced_and_no_told_write_is_lost(folder):
    counts = counts_of_a_good_run(folder, "--seed", 9, "--seconds", 20, "--pause", 15, "--clinic-rate", 1000,
                                  "--far", "only", "--faults", "slow_keeper", "--until", "keepers_replaced")
    assert counts["keepers_replaced"]


def test_agents_that_nap_beside_a_busy_leader_break_no_promise(folder):
    counts = counts_of_a_good_run(folder, "--seed", 8, "--seconds", 20, "--pause", 15, "--clinic-rate", 0,
                                  "--crowded", "--faults", "crash", "freeze", "transfer", "cut_agent_5s",
                                  "crash_client")
    assert counts["cut_agent_5s"] and counts["recalls_lapsed"] and counts["gtm_ok"] and counts["omi_ok"]


def test_every_planted_bug_has_its_faults_here():
    header = (ROOT / "src" / "base" / "planted.h").read_text()
    # test_gtm_rewind.py has the rest.
    assert set(re.findall(r"^  (?!rewind_)(\w+),$", header, re.MULTILINE)) == {
        "none", *PLANTS, *LEFT_TO_THE_SIMULATOR, *LEFT_TO_THE_LEDGER,
        *LEFT_TO_TRANSACTIONS}


def assert_caught(folder, bug, faults, *words):
    words = ["--dir", folder, "--seed", 1, "--round", PLANTED_ROUND, "--clinic-rate", 0,
             "--far", "only" if bug in IN_ESCROW else "never", *["--crowded"] * (bug in IN_A_CROWD),
             *["--hot-locks"] * (bug in AT_HOT_LOCKS), *words,
             "--faults", *faults]
    # A lost deposit may only stop its session. So would any hang, so that doesn't count as catching it.
    rig = run("rig.py", "--seconds", 240, *["--despite-stuck"] * (PLANTS[bug][1] == LOST_DEPOSIT), *words,
              plant=bug)
    if bug in STOP_A_SERVER and stopped_for_lost_writes(rig):
        return
    verdicts = [verdict for verdict in evidence_of(rig).glob("round-*/verdict.txt")
                if re.search(f"BROKEN ({PLANTS[bug][1]})", verdict.read_text())]
    assert len(verdicts) == 1
    assert list(verdicts[0].parent.glob("*-1.record"))


def stopped_for_lost_writes(rig):
    stopped = re.search(r"(server-\d+) ended by itself", rig.stdout)
    return stopped and "lost acknowledged writes" in (evidence_of(rig) / f"{stopped[1]}.log").read_text()


def evidence_of(rig):
    assert rig.returncode == 1, "the run broke no promise"
    return Path(rig.stdout.split("The evidence is in ")[1].strip())


@pytest.mark.planted
@pytest.mark.parametrize("bug", PLANTS)
def test_a_planted_bug_is_caught(folder, bug):
    assert_caught(folder, bug, PLANTS[bug][0], "--clients", "library")


@pytest.mark.planted
@pytest.mark.parametrize("bug, protocol", [
    ("forget_replies", "gtm"),  # OMI's calls don't bring it out: see journal/omi-deadlines.md.
    ("lose_recall", "gtm"), ("lose_recall", "omi"),
    ("lose_lapsed_recall", "gtm"), ("lose_lapsed_recall", "omi")])
def test_the_calls_of_one_gateway_are_enough_to_catch_a_bug(folder, protocol, bug):
    assert_caught(folder, bug, PLANTS[bug][0], "--clients", protocol)


def crowd(folder):
    return run("crowd.py", folder / "crowd", "--agents", 32, "--seconds", 5, "--patients", 300,
               "--sessions", 128, "--recorders", 4)


def test_faults_of_a_crowded_leader_and_its_followers_break_no_promise(folder):
    assert crowd(folder).returncode == 0


def test_the_stalls_can_be_measured_and_a_dead_agents_locks_last_their_lease(folder):
    stalls = run("stalls.py", "--dir", folder, "--trials", 1, "--rate", 1000, "--sessions", 50,
                 "--warm-up", 0, "--json", folder / "stalls.json",
                 "--faults", "leader_crash", "killed_agent", "dead_agents_locks")
    assert stalls.returncode == 0
    assert json.loads((folder / "stalls.json").read_text())["dead_agents_locks"][0] >= 10
