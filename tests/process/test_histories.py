"""An archive whose cluster loses writes, or is replaced by another."""

import contextlib
import re
import shutil

import pytest

from archiving import archiving
from cluster import LARCH, Cluster, Process, larch, wait_for


def archived_through(backups):
    return int(re.search(r"through entry (\d+)", larch("restore", backups, "--list").stdout)[1])


def committed(cluster):
    return max(server["commit_index"] for server in cluster.status()["servers"])


def grow_log_past(cluster, entry):
    while committed(cluster) <= entry:
        cluster.client("shell", input="set ^FILLER=1\n" * 100)


def words_at_end(archiver):
    wait_for(lambda: not archiver.running, what="the archive to stop")
    return archiver.log.read_text().splitlines()[-1]


def lose_archived_writes(cluster, folder, backs_up=True):
    """Puts the cluster back to a cold copy, and takes backup 2 of its new history. Returns the archiver."""
    backups, cold = folder / "backups", folder / "cold"

    def boot():
        shutil.rmtree(cluster.folder / "witness")
        cluster.start()

    with archiving(cluster, backups):
        cluster.stop()
        shutil.copytree(cluster.folder, cold, ignore=shutil.ignore_patterns("*.sock"))
    boot()
    with archiving(cluster, backups) as archiver:
        cluster.client("set", "^A", "lost")
        grow_log_past(cluster, committed(cluster) + 1000)  # An idle cluster takes over a minute for as many.
        archiver.catch_up()
    cluster.stop()
    shutil.rmtree(cluster.folder)
    shutil.copytree(cold, cluster.folder)
    boot()
    cluster.client("set", "^A", "new")
    if backs_up:
        cluster.admin("backup", backups)
    return archiver


@pytest.mark.parametrize("new_log", ["shorter", "longer"])
def test_a_cluster_that_was_put_back_to_a_cold_copy_is_not_joined_to_its_archive(cluster, folder, new_log):
    archiver = lose_archived_writes(cluster, folder)
    backups = archiver.backups
    end = archived_through(backups)
    if new_log == "longer":
        grow_log_past(cluster, end)

    try:
        words = words_at_end(archiver.start())
    finally:
        archiver.stop()
    assert "has lost writes" in words and ("log ends at" in words) == (new_log == "shorter")
    assert archived_through(backups) == end
    for command in (["restore", "--check"], ["restore", "--check", "--backup", 2],
                    ["recover", "^A", "--at", "latest"]):
        refusal = larch(*command, "--from", backups, check=False)
        assert refusal.returncode == 1 and "different histories" in refusal.stderr
    assert '^A="lost"' in archiver.recover("^A", "--at", "latest", "--backup", 1).stdout


@pytest.mark.parametrize("sign", ["mark", "shorter", "longer"])
def test_keep_deletes_nothing_from_a_folder_that_has_lost_writes(cluster, folder, sign):
    archiver = lose_archived_writes(cluster, folder)
    if sign == "mark":
        assert "has lost writes" in larch(*archiver.argv[1:], check=False).stderr
        assert "has stopped" in larch("history", "^A", "--from", archiver.backups).stderr
        assert "different histories" in larch("extract", "--from", archiver.backups, check=False).stderr
    if sign == "longer":
        grow_log_past(cluster, archived_through(archiver.backups))
    done = cluster.admin("backup", archiver.backups, "--keep", 1, check=False)
    assert done.returncode == 1 and "backup 3" in done.stdout and "deleted nothing" in done.stderr
    assert '^A="lost"' in archiver.recover("^A", "--at", "latest", "--backup", 1).stdout
    if sign != "mark":
        no_signs = shutil.copytree(archiver.backups, folder / "copy", ignore=shutil.ignore_patterns("log-*"))
        assert "deleted nothing" in cluster.admin("backup", no_signs, "--keep", 1, check=False).stderr


def test_a_loss_is_not_taken_for_a_gap_once_the_servers_have_dropped_their_log(cluster, folder):
    archiver = lose_archived_writes(cluster, folder, backs_up=False)
    end = archived_through(archiver.backups)
    for _ in range(3):  # So that no term gives the loss away.
        wait_for(lambda: cluster.admin("member", "transfer", check=False).returncode == 0)
    grow_log_past(cluster, end)
    cluster.admin("backup", "--unfollow")
    segments = [file for server in cluster.servers.values() for file in server.data.glob("log/*.log")]
    lines = "".join(f'^BIG({number % 4})="{"x" * 1_000_000}"\n' for number in range(100))
    wait_for(lambda: cluster.client("load", "--no-header", "-", input=lines)
             and not any(file.exists() for file in segments), timeout=600)
    for server in cluster.servers.values():  # As if a day had passed.
        for kept in server.data.glob("log/*.kept"):
            kept.unlink(missing_ok=True)

    assert "deleted nothing" in cluster.admin("backup", archiver.backups, "--keep", 1, check=False).stderr
    assert "changes differ" in larch(*archiver.argv[1:], check=False).stderr
    assert '^A="lost"' in archiver.recover("^A", "--at", "latest", "--backup", 1).stdout


def test_an_archive_that_has_stopped_does_not_fill_the_operators_record(cluster, folder):
    archiver = lose_archived_writes(cluster, folder)
    for _ in range(20):
        assert larch(*archiver.argv[1:], check=False).returncode == 65
    assert cluster.admin("history", "--admin").stdout.count("copy the log") < 20


def test_keep_deletes_no_lost_writes_after_a_stale_backup_either(cluster, folder):
    backups = lose_archived_writes(cluster, folder).backups
    grow_log_past(cluster, archived_through(backups))
    lone = cluster.leader()
    for server in cluster.followers():
        server.kill()

    def is_by_the_servers_key():
        done = cluster.admin("backup", backups, "--keep", 1, "--allow-stale", check=False)
        assert "deleted nothing" in done.stderr
        return "without the server's key" in lone.log.read_text()

    wait_for(is_by_the_servers_key, what="the server to doubt its rights")


def test_a_check_says_when_the_log_ends_before_the_backup(cluster, folder):
    with archiving(cluster, folder / "backups") as archiver:
        archiver.catch_up()
    cluster.client("set", "^A", "later")
    cluster.admin("backup", archiver.backups, "--keep", 1)
    assert "log ends before backup 2" in larch("restore", archiver.backups, "--check").stdout


def test_founders_from_one_entry_of_two_histories_refuse_each_other(cluster, folder):
    backups = lose_archived_writes(cluster, folder).backups
    new = Cluster(folder / "new")
    report = larch("restore", backups, "--backup", 2, "--dir", new.folder, "--port", new.port).stdout
    shutil.rmtree(new.folder / "server-3")
    entry = re.search(r"entry (\d+)", report)[1]
    larch("restore", backups, "--backup", 1, "--at-entry", entry, "--config", new.config, "--id", 3)
    with contextlib.ExitStack() as servers:
        for n in (1, 3):
            argv = [LARCH, "server", "--config", new.config, "--id", n]
            servers.callback(Process(argv, new.folder / f"server-{n}.log").start().stop)
        wait_for(lambda: sum("the same backup" in each["advice"] for each in new.status()["servers"]) == 2,
                 what="both servers' complaints")


def test_an_archive_stops_when_it_is_given_another_clusters_certificates(cluster, make_cluster, folder):
    other = make_cluster()
    with archiving(cluster, folder / "backups") as archiver:
        for name in ("ca.pem", "admin.pem"):
            shutil.copy(other.folder / "certs" / name, cluster.folder / "certs")
        assert "this archive follows cluster" in words_at_end(archiver)
