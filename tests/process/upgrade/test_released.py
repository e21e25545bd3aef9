"""The data folders and the backup that release 0.5.0 wrote open whole."""

import shutil
import socket

import pytest

import released
from cluster import Cluster, larch, wait_for

pytestmark = pytest.mark.sanitized


def take_turn(claim):
    try:
        claim.bind("\0larch-test-released")
    except OSError:
        return False
    return True


@pytest.fixture
def start():
    clusters = []

    def run(cluster):
        clusters.append(cluster)
        return cluster.start()

    with socket.socket(socket.AF_UNIX) as claim:
        wait_for(lambda: take_turn(claim), timeout=600, what="the ports that the folders name")
        yield run
        for cluster in clusters:
            cluster.stop()
    for cluster in clusters:
        cluster.check_logs()


def configure(folder):
    """Gives the unpacked cluster a configuration, and new keys under its own id."""
    cluster = released.configured(folder)
    shutil.copy(folder / "ca.pem", cluster.folder / "certs")
    larch("init", "--config", cluster.config, "--renew")
    return cluster


def check_tree(cluster):
    assert cluster.client("extract").splitlines()[2:] == released.tree()
    assert cluster.client("order", '^Q("")') == str(released.POPPED)
    cluster.client("set", "^A(0)", "later")
    cluster.client("set", "^B(1)", "later")
    assert cluster.client("get", "^B(0)") == "v"
    assert cluster.client("shell", input="lock +^L:60 write $test\n") == "1"
    assert cluster.client("get", f"^B({released.MERGED - 1})") == "v"
    cluster.admin("verify")


def test_crashed_servers_resume_with_their_sessions_locks_and_merge(folder, start):
    facts = released.unpack(folder)
    cluster = start(configure(folder))
    locks = wait_for(lambda: cluster.listing("locks"), what="the log's replay")
    assert [(lock["name"], lock["count"]) for lock in locks] == [("^L", 0), ("^L(1)", 2)]
    assert locks[1]["process"] == facts["holder"]
    check_tree(cluster)
    for server in cluster.servers.values():
        assert not (server.data / "damaged").exists() and "rebuilding" not in server.log.read_text()


def test_a_backup_from_the_middle_of_a_merge_restores(folder, start):
    released.unpack(folder)
    cluster = Cluster(folder / "restored")
    larch("restore", folder / "backups", "--dir", cluster.folder, "--port", cluster.port)
    check_tree(start(cluster))
