"""Two clusters never share certificates, and so never fencing numbers or session ids."""

import shutil

import pytest

from cluster import Cluster, larch, wait_for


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


def test_a_trials_folder_that_looks_empty_takes_another_restore(cluster, folder):
    cluster.admin("backup", folder / "backups")
    trial = Cluster(folder / "trial")
    trial.folder.mkdir()
    shutil.copy(wait_for(lambda: list(cluster.folder.glob(".ran-*")))[0], trial.folder)
    assert "restored" in larch("restore", folder / "backups", "--dir", trial.folder).stdout
