import re
import shutil
import subprocess
from pathlib import Path

import pytest

from cluster import LARCH, Cluster, larch
from loads import clinic


@pytest.fixture
def restore(folder):
    """Restores a backup to a new local cluster, and starts it."""
    clusters = []

    def start(*options):
        cluster = Cluster(folder / f"restored-{len(clusters)}")
        clusters.append(cluster)
        larch("restore", folder / "backups", "--dir", cluster.folder, "--port", cluster.port, *options)
        return cluster.start()

    yield start
    for cluster in clusters:
        cluster.stop()
        cluster.check_logs()


def back_up(cluster, *options):
    """Returns the source's id, the backup's size and the bytes copied."""
    report = cluster.admin("backup", cluster.folder.parent / "backups", *options).stdout
    return tuple(map(int, re.search(r"server (\d+), (\d+) bytes, of which (\d+)", report).groups()))


@pytest.mark.sanitized
def test_a_backup_under_load_restores_a_consistent_tree_without_sessions_or_locks(cluster, restore):
    with clinic(cluster, 4, "--style", "pipelined"):
        cluster.client("set", "^LAST", "acknowledged just before")
        back_up(cluster)
        cluster.client("kill", "^LAST")
    restored = restore()
    assert restored.admin("sessions", "--json").stdout.strip() == "[]"
    assert restored.admin("locks", "--json").stdout.strip() == "[]"
    assert restored.client("get", "^LAST") == "acknowledged just before"
    restored.admin("bench", "clinic", "--phase", "check", "--allow-lost-sessions")
    restored.admin("verify")


def test_a_restored_cluster_rebuilds_a_wiped_server_and_ignores_the_old_clusters(cluster, restore):
    cluster.client("set", "^A", "1")
    back_up(cluster)
    restored = restore()
    server = restored.followers()[0]
    server.stop()
    old = cluster.servers[server.id]
    old.stop()
    shutil.rmtree(server.data)
    shutil.copytree(old.data, server.data)
    assert "belongs to server" in larch(*server.argv[1:], check=False).stderr
    shutil.rmtree(server.data)
    server.start()
    restored.await_sound()
    restored.admin("verify")
    refusal = larch("restore", cluster.folder.parent / "backups", "--backup", 1, "--config", cluster.config,
                    "--id", old.id, check=False)
    assert refusal.returncode == 1 and "new certificates" in refusal.stderr


def test_a_second_backup_copies_only_what_is_new_from_the_same_follower(cluster, restore, folder):
    cluster.admin("bench", "clinic", "--phase", "load", "--patients", 200)
    source, size, copied = back_up(cluster)
    assert source != cluster.leader().id and copied == size
    cluster.client("set", "^LATER", "1")
    again, size, copied = back_up(cluster)
    assert again == source and copied < size / 10
    assert restore("--backup", 1).client("data", "^LATER") == "0"

    back_up(cluster, "--keep", 1)
    assert re.findall(r"backup \d+", larch("restore", folder / "backups", "--list").stdout) == ["backup 3"]
    assert restore().client("get", "^LATER") == "1"


def test_a_damaged_backup_is_refused_and_the_next_backup_does_not_build_on_it(cluster, folder):
    cluster.client("set", "^A", "1")
    back_up(cluster)
    backups = folder / "backups"
    for path in [backups / "backup-000001", *(backups / "files").iterdir()]:
        intact = path.read_bytes()
        for damaged in (intact[:-1], bytes([intact[0] ^ 1]) + intact[1:], None):
            path.unlink() if damaged is None else path.write_bytes(damaged)
            for action in (["--check"], ["--dir", folder / "new"]):
                refusal = larch("restore", backups, *action, check=False)
                assert refusal.returncode == 1 and re.search("damaged|checksum|no backup", refusal.stderr)
            assert not (folder / "new").exists()
        path.write_bytes(intact)

    for path in (backups / "files").iterdir():
        path.write_bytes(b"x" * path.stat().st_size)
    back_up(cluster)
    larch("restore", backups, "--check")


def test_without_a_majority_a_backup_must_be_allowed_to_be_stale(cluster, folder):
    cluster.client("set", "^A", "1")
    for server in cluster.followers():
        server.kill()
    assert cluster.admin("backup", folder / "backups", check=False).returncode == 1
    back_up(cluster, "--allow-stale")


def test_verify_passes_under_load(cluster):
    with clinic(cluster, 3):
        for _ in range(5):
            assert "all 3 replicas hold the same" in cluster.admin("verify").stdout


def test_verify_finds_a_planted_difference(cluster):
    server = cluster.followers()[0]
    server.stop()
    subprocess.run([Path(LARCH).with_name("plant_difference"), next(server.data.glob("store-*"))], check=True)
    server.start()
    cluster.await_sound()
    result = cluster.admin("verify", check=False)
    assert result.returncode == 3 and "DIFFER" in result.stdout


def test_verify_never_passes_without_every_member(cluster):
    server = cluster.followers()[0]
    server.kill()
    result = cluster.admin("verify", check=False)
    assert result.returncode == 1 and f"server {server.id}: no digest" in result.stdout


@pytest.mark.sanitized
def test_a_wiped_server_is_rebuilt_from_files_while_writes_go_on(cluster, restore):
    back_up(cluster)
    restored = restore()  # Its log no longer reaches back to the start, so only files will do.
    server = restored.followers()[0]
    with clinic(restored, 6):
        server.kill()
        shutil.rmtree(server.data)
        server.start()
        restored.await_sound()
        assert server.log.read_text().count("rebuilding this server") == 1
        restored.admin("member", "transfer", server.id)
    restored.admin("verify")
