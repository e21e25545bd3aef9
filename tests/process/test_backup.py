import contextlib
import itertools
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from archiving import restored as restored_from
from cluster import LARCH, Cluster, Process, larch, wait_for
from load import grant, lock_holder
from loads import clinic


@pytest.fixture
def restore(folder):
    """Restores a backup to a new local cluster, and starts it."""
    names = (folder / f"restored-{number}" for number in itertools.count())
    with contextlib.ExitStack() as clusters:
        yield lambda *words: clusters.enter_context(restored_from(folder / "backups", next(names), *words))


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
    server.stop()
    shutil.rmtree(server.data)
    refusal = larch("restore", cluster.folder.parent / "backups", "--backup", 1, "--config", restored.config,
                    "--id", server.id, check=False)
    assert refusal.returncode == 1 and "has already run" in refusal.stderr and not server.data.exists()


def test_the_next_backup_replaces_every_old_file_that_has_rotted(cluster, folder):
    lines = (f'^BIG({n})="{os.urandom(500_000).hex()}"\n' for n in range(130))
    (folder / "big.zwr").write_text("".join(lines))
    cluster.client("load", "--no-header", folder / "big.zwr")
    wait_for(lambda: back_up(cluster, "--keep", 1)[2] < 1e6, what="compactions to end")
    files = [file for file in (folder / "backups/files").iterdir() if file.stat().st_size > 2e6]
    assert sum(file.stat().st_size for file in files) > 64 << 20
    for file in files:
        before = file.stat()
        with file.open("r+b") as opened:
            opened.write(b"rotten")
        os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
    back_up(cluster, "--keep", 1)
    larch("restore", folder / "backups", "--check")


def test_a_second_backup_copies_only_what_is_new_though_its_source_now_leads(cluster, restore, folder):
    cluster.admin("bench", "clinic", "--phase", "load", "--patients", 200)
    source, size, copied = back_up(cluster)
    assert source != cluster.leader().id and copied == size
    cluster.client("set", "^LATER", "1")
    cluster.admin("member", "transfer", source)
    again, size, copied = back_up(cluster)
    assert again == source and copied < size / 10
    assert restore("--backup", 1).client("data", "^LATER") == "0"

    back_up(cluster, "--keep", 1)
    assert re.findall(r"backup \d+", larch("restore", folder / "backups", "--list").stdout) == ["backup 3"]
    assert restore().client("get", "^LATER") == "1"


def test_keep_spares_another_clusters_backups(cluster, make_cluster, restore, folder):
    other = make_cluster()
    other.client("set", "^WHOSE", "the other's")
    back_up(other)
    back_up(cluster)
    back_up(cluster, "--keep", 1)
    listing = larch("restore", folder / "backups", "--list").stdout
    assert re.findall(r"backup (\d+)", listing) == ["1", "3"]
    unclear = larch("restore", folder / "backups", "--dir", folder / "new", check=False)
    assert unclear.returncode == 1 and "--cluster" in unclear.stderr
    first = re.search(r"cluster (\w+)", listing)[1]
    assert restore("--cluster", first).client("get", "^WHOSE") == "the other's"


@pytest.mark.parametrize("odd_one", ["another backup", "no backup"])
def test_servers_formed_from_different_backups_refuse_each_other(cluster, folder, odd_one):
    for value in ("first", "second"):
        cluster.client("set", "^A", value)
        back_up(cluster)
    new = Cluster(folder / "new")
    larch("restore", folder / "backups", "--backup", 2, "--dir", new.folder, "--port", new.port)

    def form_again(*words):
        shutil.rmtree(new.folder / "server-3")
        larch(*words, "--config", new.config, "--id", 3)

    form_again(*["init"] if odd_one == "no backup" else ["restore", folder / "backups", "--backup", 1])
    with contextlib.ExitStack() as servers:
        for n in (1, 2, 3):
            argv = [LARCH, "server", "--config", new.config, "--id", n]
            servers.callback(Process(argv, new.folder / f"server-{n}.log").start().stop)
        wait_for(lambda: all("the same backup" in each["advice"] for each in new.status()["servers"]),
                 what="every server's complaint")
        assert new.status()["leader"] is None

    form_again("restore", folder / "backups", "--backup", 2)
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(new.stop)
        assert new.start().client("get", "^A") == "second"


def test_after_a_restore_fences_rise_and_locks_that_were_held_warn(cluster, restore):
    with lock_holder(cluster, "^PAT(7)"):
        back_up(cluster)
    cluster.admin("member", "transfer")
    fence, _ = grant(cluster, ("PAT", 8))
    for _ in range(2):  # The second must pass the first, though it knows nothing of it.
        new = restore()
        later, warned = grant(new, ("PAT", 7))
        assert later > fence and warned
        fence, warned = grant(new, ("PAT", 9))
        assert not warned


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
    larch("restore", backups, "--check", "--backup", 2)


def test_without_a_majority_a_backup_must_be_allowed_to_be_stale(cluster, folder):
    cluster.client("set", "^A", "1")
    for server in cluster.followers():
        server.kill()
    assert cluster.admin("backup", folder / "backups", check=False).returncode == 1
    back_up(cluster, "--allow-stale")


def test_verify_passes_under_load(cluster):
    with clinic(cluster, 3):
        for _ in range(5):
            assert "all 3 servers hold the same" in cluster.admin("verify").stdout


def test_verify_finds_a_planted_difference(cluster):
    server = cluster.followers()[0]
    server.stop()
    subprocess.run([Path(LARCH).with_name("plant_difference"), next(server.data.glob("store-*"))], check=True)
    server.start()
    cluster.await_sound()
    result = cluster.admin("verify", check=False)
    assert result.returncode == 3 and "the servers DIFFER" in result.stdout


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
