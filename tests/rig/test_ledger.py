"""Runs a short share of ledger.py, and shows that it catches planted bugs."""

import re

import pytest

import test_rig
from ledger import ARCHIVE_FAULTS
from nemesis import ESCROW_FAULTS

folder = test_rig.folder


def test_python_programs_and_their_archive_have_one_history_under_faults(folder):
    done = test_rig.run("ledger.py", "--dir", folder, "--seed", 1, "--seconds", 20, "--moments", 4,
                        "--faults", *ESCROW_FAULTS, *ARCHIVE_FAULTS, "power_loss_all", "isolate",
                        "crash_agent", "backup")
    assert done.returncode == 0
    counted = {name for name, count in re.findall(r"(\w+)=(\d+)", done.stdout) if int(count)}
    assert counted >= {"blocks_ok", "tickets_ok", "turns_ok", "merges_ok", "receipts", "copies_checked"}
    assert counted & set(ARCHIVE_FAULTS)


@pytest.mark.planted
@pytest.mark.parametrize("bug, jobs, faults, verdict", [
    ("forget_deposits", ["tickets"], ["strand_leader"], "places-are-unique|copies-are-instants"),
    ("preview_past_write", ["blocks", "tickets"], [], "places-are-unique"),
    ("outlive_failed_batch", ["turns"], [], "steps-replay|copies-are-states|next-holder-is-warned"),
])
def test_the_replay_catches_a_planted_bug(folder, bug, jobs, faults, verdict):
    done = test_rig.run("ledger.py", "--dir", folder, "--seed", 1, "--seconds", 30, "--moments", 0,
                        "--jobs", *jobs, "--faults", *faults, plant=bug)
    assert re.search(f"BROKEN ({verdict})", done.stdout)
