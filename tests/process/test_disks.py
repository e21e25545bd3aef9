"""Old, empty, corrupt, full, failing and stalled disks under real servers."""

import os
import shutil
import time
from pathlib import Path

import pytest

from cluster import LARCH, larch, wait_for
from loads import clinic

DISK_FAILURE = "stopping after a disk error"


def faulty_disk(control):
    return {**os.environ, "LD_PRELOAD": str(Path(LARCH).with_name("libdisk_faults.so")),
            "LARCH_DISK_FAULT": str(control)}


def restart_on_faulty_disk(cluster, server):
    """Returns a link; pointing it at a fault starts that fault (see tools/disk_faults.cpp)."""
    control = cluster.folder / f"fault-{server.id}"
    server.stop()
    server.start(faulty_disk(control))
    cluster.await_sound()
    return control


def make_leader(cluster, server):
    cluster.admin("member", "transfer", server.id)
    assert cluster.leader() is server


def flip_byte(path, offset):
    with path.open("r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 0xFF]))


def wipe(server, _old):
    shutil.rmtree(server.data)


def swap_in_old_disk(server, old):
    shutil.rmtree(server.data)
    shutil.copytree(old, server.data)


def damage_log(server, _old):
    flip_byte(min(server.data.glob("log/*.log")), 4096 + 30)


@pytest.mark.parametrize("harm", [wipe, swap_in_old_disk, damage_log])
def test_a_server_with_a_bad_disk_helps_elect_nobody_until_it_has_caught_up(cluster, folder, harm):
    leader, (harmed, behind) = cluster.leader(), cluster.followers()
    harmed.stop()
    shutil.copytree(harmed.data, folder / "old")
    harmed.start()
    cluster.await_sound()
    behind.kill()
    cluster.client("set", "^DOSE", "on two disks only")
    harmed.stop()
    leader.kill()
    harm(harmed, folder / "old")

    harmed.start()
    behind.start()
    deadline = time.monotonic() + 3
    while time.monotonic() < deadline:
        assert cluster.status()["leader"] is None
    leader.start()
    cluster.await_sound()
    cluster.admin("verify")
    leader.kill()
    assert cluster.client("get", "^DOSE") == "on two disks only"


@pytest.mark.parametrize("fault, message", [
    ("full:/log/", "No space left on device"),
    ("lose:/log/", "Input/output error"),
    ("full:.sst", "No space left on device"),
    ("lose:.sst", "Input/output error"),
])
def test_a_disk_error_takes_out_that_server_alone_and_loses_nothing(cluster, folder, fault, message):
    server = cluster.servers[1]
    control = restart_on_faulty_disk(cluster, server)
    make_leader(cluster, server)
    with clinic(cluster, 4):
        control.symlink_to(fault)
        if ".sst" in fault:  # A backup makes it write a table.
            cluster.admin("backup", folder / "backups", "--server", 1, "--patience", 1, check=False)
        wait_for(lambda: not server.running, what="the server to stop")
        last_words = server.log.read_text().splitlines()[-1]
        assert DISK_FAILURE in last_words and message in last_words
        server.restart()
        cluster.await_sound()
        cluster.servers[2].kill()


@pytest.mark.parametrize("fault", ["lose:/log", "lose:/store-", "full:/store-"])
def test_a_disk_error_at_the_start_is_reported_like_any_other(cluster, fault):
    server = cluster.servers[1]
    server.stop()
    control = cluster.folder / "fault"
    control.symlink_to(fault)
    start = larch(*server.argv[1:], check=False, env=faulty_disk(control))
    assert start.returncode == 74 and DISK_FAILURE in start.stderr.splitlines()[-1]
    server.start()
    cluster.await_sound()


def test_a_leader_on_a_stalled_disk_is_replaced_and_no_session_lapses(cluster):
    server = cluster.servers[1]
    control = restart_on_faulty_disk(cluster, server)
    make_leader(cluster, server)
    with clinic(cluster, 14):
        control.symlink_to(f"stall:{server.data}")
        wait_for(lambda: cluster.leader() is not server, what="another leader")
        time.sleep(11)  # Longer than a lease.
        status = cluster.admin("status", check=False).stdout
        control.unlink()
    assert "check its disk" in status and "check its disk" in server.log.read_text()
    cluster.await_sound()
    cluster.admin("verify")


def test_a_backup_keeps_no_file_whose_sync_failed(cluster, folder):
    control, backups = folder / "fault", folder / "backups"
    control.symlink_to("lose:/files/")
    assert "cannot sync" in cluster.admin("backup", backups, env=faulty_disk(control), check=False).stderr
    assert not list((backups / "files").iterdir())
    cluster.admin("backup", backups)
    larch("restore", backups, "--check")


def test_files_that_were_set_aside_go_at_the_next_damage_once_the_server_has_caught_up(cluster):
    server = cluster.followers()[0]
    for _ in range(2):
        server.stop()
        flip_byte(server.data / "identity", 0)
        server.start()
        cluster.await_sound()
        wait_for((server.data / "damaged" / "REPLACED").exists, what="the mark")
    assert [path.name for path in server.data.glob("damaged/log*")] == ["log"]
