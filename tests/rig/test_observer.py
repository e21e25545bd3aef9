"""Runs the observer of M programs, and shows that it catches a missing barrier."""

import re

import pytest

import test_rig

folder = test_rig.folder
WAYS = ["output", "socket", "file", "name"]


@pytest.mark.parametrize("seed, faults", [
    (1, ["crash", "power_loss_all", "strand_leader", "transfer", "reset_connections", "cut_agent"]),
    (2, ["crash_agent", "freeze_agent", "crash_client", "freeze_client"]),
])
def test_programs_never_tell_of_a_write_that_is_not_stored(folder, seed, faults):
    done = test_rig.run("observer.py", "--dir", folder, "--seed", seed, "--seconds", 20, "--faults", *faults)
    assert done.returncode == 0
    counted = {name for name, count in re.findall(r"(\w+)=(\d+)", done.stdout) if int(count)}
    assert counted >= {"checked_at_once", "turns", *(f"told_by_{way}" for way in WAYS)}
    assert counted & set(faults)


@pytest.mark.planted
def test_the_observer_catches_a_missing_barrier(folder):
    done = test_rig.run("observer.py", "--dir", folder, "--seed", 1, "--seconds", 20,
                        "--faults", "cut_agent", "crash_client", plant="rewind_passes_output")
    assert "BROKEN told-is-stored" in done.stdout
