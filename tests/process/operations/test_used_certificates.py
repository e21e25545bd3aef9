"""Two clusters never share certificates, and so never fencing numbers or session ids."""

import re
import shutil
import time

import pytest

from cluster import LARCH, ROOT, Cluster, Process, larch, wait_for
from load import grant


@pytest.mark.parametrize("has_lost_its_disk", [True, False])
def test_certificates_that_ran_are_refused_after_a_reboot(cluster, folder, has_lost_its_disk):
    cluster.admin("backup", folder / "backups")
    restored = Cluster(folder / "restored")
    larch("restore", folder / "backups", "--dir", restored.folder, "--port", restored.port)
    restored.start()
    try:
        wait_for(lambda: len(list(restored.folder.rglob(".ran-*-1"))) == 2, what="the marks")
    finally:
        restored.stop()
    shutil.rmtree(restored.servers[1].data)
    shutil.rmtree(restored.folder / "witness")
    forgetful = restored.servers[1].data.parent if has_lost_its_disk else restored.folder / "certs"
    for mark in forgetful.glob(".ran-*"):
        mark.unlink()
    for command in ["restore", folder / "backups", "--backup", 1], ["init"]:
        assert "already run" in larch(*command, "--id", 1, "--config", restored.config, check=False).stderr
    assert not restored.servers[1].data.exists()


@pytest.mark.parametrize("is_of_last_release", [False, True])
def test_numbers_rise_though_nothing_remembers_that_the_certificates_ran(cluster, folder, is_of_last_release):
    if is_of_last_release:
        shutil.unpack_archive(ROOT / "tests/process/upgrade/0.8.0.tar.xz", folder / "released")
        shutil.move(folder / "released/backups", folder)
    else:
        cluster.admin("backup", folder / "backups")
    first = Cluster(folder / "restored")
    larch("restore", folder / "backups", "--backup", 1, "--dir", first.folder, "--port", first.port)
    first.start()
    try:
        fence, _ = grant(first, ("PAT", 7))
        time.sleep(2)  # Numbers count whole seconds.
    finally:
        first.stop()
    shutil.rmtree(first.folder / "witness")
    for mark in first.folder.rglob(".ran-*"):
        mark.unlink()
    for server in first.servers.values():
        shutil.rmtree(server.data)
        larch("restore", folder / "backups", "--backup", 1, "--id", server.id, "--config", first.config)
    second = Cluster(first.folder)
    second.start()
    try:
        assert grant(second, ("PAT", 7))[0] > fence
        second.admin("verify")
    finally:
        second.stop()


def test_a_trials_folder_that_looks_empty_takes_another_restore(cluster, folder):
    cluster.admin("backup", folder / "backups")
    trial = Cluster(folder / "trial")
    trial.folder.mkdir()
    shutil.copy(wait_for(lambda: list(cluster.folder.glob(".ran-*")))[0], trial.folder)
    assert "restored" in larch("restore", folder / "backups", "--dir", trial.folder).stdout


def test_a_server_that_is_running_needs_no_authority_to_leave_its_mark(cluster):
    for server in cluster.servers.values():
        server.stop()
    first = cluster.servers[1].start()
    wait_for(lambda: cluster.status()["servers"][0]["reachable"])
    copy = shutil.copytree(cluster.folder / "certs", cluster.folder / "copy")
    config = cluster.folder / "other.toml"
    config.write_text(re.sub("certificates = .*", f'certificates = "{copy}"', cluster.config.read_text()))
    (cluster.folder / "certs" / "ca.pem").unlink()
    for mark in cluster.folder.glob(".ran-*-1"):
        mark.unlink()
    other = Process([LARCH, "server", "--config", config, "--id", 2], cluster.folder / "other.log").start()
    try:
        wait_for(lambda: list(cluster.folder.glob(".ran-*-1")) or not first.running)
        assert first.running
    finally:
        other.stop()
        shutil.copy(copy / "ca.pem", cluster.folder / "certs")
