"""The data folders, backups and archives that releases 0.5.0 to 0.10.0 wrote open whole."""

import shutil
import socket

import pytest

import released
import released_archive
import released_contention
import released_parts
import released_rights
import released_stamps
from archiving import Archiver
from cluster import Cluster, larch, wait_for

pytestmark = pytest.mark.sanitized
CONTENDED = [released_contention.FIXTURE, released_rights.FIXTURE, released_parts.FIXTURE,
             released_stamps.FIXTURE]
each_contended = pytest.mark.parametrize("fixture", CONTENDED, ids=lambda path: path.name)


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


def check_none_was_rebuilt(cluster):
    for server in cluster.servers.values():
        assert not (server.data / "damaged").exists() and "rebuilding" not in server.log.read_text()


def restore(folder, *moment):
    cluster = Cluster(folder / "restored")
    larch("restore", folder / "backups", "--dir", cluster.folder, "--port", cluster.port, *moment)
    return cluster


def test_crashed_servers_resume_with_their_sessions_locks_and_merge(folder, start):
    facts = released.unpack(released.FIXTURE, folder)
    cluster = start(configure(folder))
    locks = wait_for(lambda: cluster.listing("locks"), what="the log's replay")
    assert [(lock["name"], lock["count"]) for lock in locks] == [("^L", 0), ("^L(1)", 2)]
    assert locks[1]["process"] == facts["holder"]
    check_tree(cluster)
    check_none_was_rebuilt(cluster)


def test_a_backup_from_the_middle_of_a_merge_restores(folder, start):
    released.unpack(released.FIXTURE, folder)
    check_tree(start(restore(folder)))


def test_a_log_with_batches_and_a_mass_expiry_replays_by_its_own_rules(folder, start):
    facts = released.unpack(released_archive.FIXTURE, folder)
    cluster = start(configure(folder))
    holders = [("^F", facts["heir"]), ("^X", facts["holder"])]
    wait_for(lambda: [(lock["name"], lock["process"]) for lock in cluster.listing("locks")] == holders,
             what="the log's replay")
    assert cluster.client("extract").splitlines()[2:] == released_archive.tree("crash")
    cluster.admin("verify")
    check_none_was_rebuilt(cluster)


@pytest.mark.parametrize("moment, option", [("backup", None), ("expired", "--at"), ("merging", "--at-entry")])
def test_a_released_archive_restores_to_a_moment(folder, start, moment, option):
    facts = released.unpack(released_archive.FIXTURE, folder)
    larch("restore", folder / "backups", "--check")
    cluster = start(restore(folder, *([option, facts[moment]] if option else ["--backup", 1])))
    assert cluster.client("extract").splitlines()[2:] == released_archive.tree(moment)


def test_a_released_archive_carries_on_after_the_upgrade(folder, start):
    facts = released.unpack(released_archive.FIXTURE, folder)
    cluster = start(configure(folder))
    cluster.client("set", "^Z(1)", "v")
    archive = Archiver(cluster, folder / "backups").start()
    try:
        archive.catch_up()
    finally:
        archive.stop()
    assert " gap" not in archive.log.read_text()
    larch("restore", archive.backups, "--check")
    assert len(archive.history("^D")) == len(released_archive.DEFERRED) + 1
    assert archive.recover("^N", "--at", facts["expired"]).stdout.splitlines()[2:] == ['^N="401"']
    restored = start(restore(folder, "--at", "latest"))
    assert restored.client("extract").splitlines()[2:] == [*released_archive.tree("crash"), '^Z(1)="v"']


@each_contended
def test_contended_blocks_and_locks_replay_to_what_their_release_showed(folder, start, fixture):
    facts = released.unpack(fixture, folder)
    cluster = start(configure(folder))
    wait_for(lambda: released_contention.locks_of(cluster) == facts["locks"], what="the log's replay")
    assert released_contention.tree_of(cluster) == facts["tree"]
    # Nobody renews those sessions, so their holds and waits must all end.
    assert cluster.client("shell", input="lock +(^H,^S,^L):60 write $test\n") == "1"
    cluster.admin("verify")
    check_none_was_rebuilt(cluster)


@each_contended
def test_their_archive_restores_to_the_same(folder, start, fixture):
    facts = released.unpack(fixture, folder)
    larch("restore", folder / "backups", "--check")
    assert released_contention.tree_of(start(restore(folder, "--at", "latest"))) == facts["tree"]


def test_an_encrypted_folder_opens_and_takes_a_new_key(folder):
    released.unpack(released_stamps.FIXTURE, folder)
    backups, new = folder / "encrypted", folder / "new.key"
    new.write_text("f" * 64)
    larch("backup", backups, "--key-file", released_stamps.key_in(folder), "--new-key-file", new)
    extract = larch("extract", "--from", backups, "--key-file", new).stdout
    assert extract.splitlines()[2:] == [released_stamps.SECRET_NODE]
