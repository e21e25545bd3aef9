"""Runs the observer of M programs, and shows that it catches a missing barrier."""

import re

import pytest

import observer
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


@pytest.mark.parametrize("faults, seconds", [
    (["89 101 mine freeze_agent [agent-2]"], 11),
    (["89 101 other freeze_agent [agent-3]", "89 101 - freeze_client [program-12]"], 0),
    (["70 90 mine crash_agent [agent-2]", "95 99 - freeze_client [program-1]"], 4),
    (["89 93 mine freeze_agent [agent-2]", "96 100 mine freeze_agent [agent-2]"], 4),
    (["80 95 mine freeze_agent [agent-2]"], 0),
    (["88 101 - crash [server-1]"], 0),
    (["88 101 - crash [server-1]", "91 104 - isolate []"], 9),
    (["90 92 - power_loss_all []", "93 101 mine cut_agent []"], 9),
    (["92 95 mine freeze_agent [agent-2]", "97 100 mine freeze_agent [agent-2]"], 6),
    (["88 101 - freeze [server-1]", "91 104 - bounce server-1"], 0),
])
def test_only_one_unbroken_outage_excuses_a_lock_that_gives_up(faults, seconds):
    record = "".join(f"fault {fault}\n" for fault in faults)
    assert observer.seconds_cut_off(record, "1", "mine", 100) == seconds


@pytest.mark.planted
def test_the_observer_catches_a_missing_barrier(folder):
    done = test_rig.run("observer.py", "--dir", folder, "--seed", 1, "--seconds", 20,
                        "--faults", "cut_agent", "crash_client", plant="rewind_passes_output")
    assert "BROKEN told-is-stored" in done.stdout
