"""Backups, `verify` and the operators' record, on a bad day."""

import fcntl
import json
import os
import re
import resource
import shutil
import subprocess
import time

import pytest

from archiving import Archiver, archiving
from cluster import LARCH, Process, larch, wait_for
from test_disks import faulty_disk

NOBODY = 65534


def back_up(cluster, *options):
    """Returns the source."""
    report = cluster.admin("backup", cluster.folder.parent / "backups", *options).stdout
    return cluster.servers[int(re.search(r"of server (\d+)", report)[1])]


def acts(cluster):
    return cluster.admin("history", "--admin").stdout


def await_leaderless(cluster, answering):
    def is_so():
        status = cluster.status()
        return not status["leader"] and sum(server["reachable"] for server in status["servers"]) == answering
    wait_for(is_so, what="a cluster without a leader")


def test_verify_mends_damage_in_a_block_that_no_read_would_fetch(cluster):
    cluster.client("set", "^A", "1")
    victim = back_up(cluster)
    table = max(victim.data.glob("store-*/*.sst"), key=lambda path: path.stat().st_size)
    whole = table.read_bytes()
    with table.open("r+b") as file:
        file.seek(-1, os.SEEK_END)  # The footer is read only when a table is opened.
        file.write(b"\0")
    cluster.admin("verify")
    assert table.read_bytes() == whole and victim.running


def test_a_backup_turns_to_another_follower_if_the_last_source_has_nothing_to_give(cluster):
    first = back_up(cluster)
    shutil.rmtree(first.data / "checkpoints")
    (first.data / "checkpoints").touch()
    assert back_up(cluster, "--patience", 2) is not first


def test_a_stale_backup_is_of_the_server_that_is_furthest_along(make_cluster):
    cluster = make_cluster(servers=5)
    laggard = back_up(cluster)
    laggard.stop()
    cluster.client("set", "^ORDER", "aspirin")
    current = next(server for server in cluster.followers() if server is not laggard)
    back_up(cluster, "--server", current.id)
    (cluster.folder.parent / "backups" / "backup-000002").unlink()  # It only showed that it had the write.
    for server in cluster.servers.values():
        if server is not current:
            server.kill()
    laggard.start()
    await_leaderless(cluster, answering=2)
    assert back_up(cluster, "--allow-stale") is current


def test_a_follower_that_records_a_backup_keeps_its_link_to_the_leader(cluster, folder):
    follower = cluster.followers()[0]
    for _ in range(2):
        cluster.admin("backup", folder / "backups", "--server", follower.id)
    cluster.admin("verify")  # So the follower has heard all that the leader sent before.
    assert "does not permit" not in follower.log.read_text()


def test_a_stale_backup_after_a_power_cut_is_taken_and_stays_on_record(cluster, folder):
    cluster.client("set", "^A", "1")
    survivor = back_up(cluster)
    wait_for(lambda: "copy the store" in acts(cluster), what="the first backup's record")
    for server in cluster.servers.values():
        server.kill()
    for witness in (cluster.folder / "witness").iterdir():
        witness.unlink()
    survivor.start()
    await_leaderless(cluster, answering=1)
    assert back_up(cluster, "--allow-stale", "--patience", 10) is survivor
    larch("restore", folder / "backups", "--backup", 2, "--check")
    survivor.kill()
    for server in cluster.servers.values():
        server.start()
    cluster.await_sound()
    wait_for(lambda: acts(cluster).count("copy the store") >= 2, what="the second backup's record")
    wait_for(lambda: not (survivor.data / "acts").exists(), what="the server to let go of it")


def test_refused_orders_are_recorded(cluster):
    for words in (["sessions", "end", 4711], ["revoke", "server-1"], ["revoke", "admin"]):
        assert cluster.admin(*words, check=False).returncode == 1
    lines = ("end session 4711", "revoke server-1", "revoke admin")
    wait_for(lambda: all(line in acts(cluster) for line in lines), what="the record")


def test_the_archives_record_begins_before_its_oldest_backup(cluster, folder):
    with archiving(cluster, folder / "backups") as archiver:
        cluster.admin("verify")
        back_up(cluster, "--keep", 1)
        archiver.catch_up()
    assert "verify the replicas" in [act["what"] for act in archiver.history("--admin")]


def test_unfollow_forgets_only_the_archive_that_has_stopped(cluster, folder):
    def archives():
        return {server["counters"]["archives"] for server in cluster.status()["servers"]}

    with archiving(cluster, folder / "retired"):
        wait_for(lambda: archives() == {1}, what="the first report")
    with archiving(cluster, folder / "backups") as live:
        wait_for(lambda: archives() == {2}, what="the second report")
        unfollow = subprocess.Popen([LARCH, "backup", "--unfollow", "--dir", cluster.folder])
        seen = set()
        wait_for(lambda: seen.update(archives()) or (unfollow.poll() is not None and archives() == {1}))
        assert unfollow.returncode == 0 and live.running and 0 not in seen


def test_an_archive_that_has_moved_too_often_says_that_no_log_is_kept_for_it(cluster, folder):
    def archives():
        return min(server["counters"]["archives"] for server in cluster.status()["servers"])

    for count in range(1, 9):
        with archiving(cluster, folder / f"place-{count}"):
            wait_for(lambda: archives() == count, what="its report")
        (folder / f"place-{count}").rename(folder / f"place-{count + 1}")
    with archiving(cluster, folder / "place-9") as ninth:
        wait_for(lambda: "no log is kept for this one" in ninth.log.read_text(), what="its warning")


def test_a_backup_drops_what_an_interrupted_one_left_before_it_copies(cluster, folder):
    cluster.admin("bench", "clinic", "--phase", "load", "--patients", 20)
    files = folder / "backups" / "files"
    files.mkdir(parents=True)
    leftover = files / ("0" * 32)
    leftover.write_text("part of another server's table")
    failed = larch("backup", folder / "backups", "--dir", cluster.folder, check=False, **without_room(1000))
    assert "File too large" in failed.stderr and not leftover.exists()


def test_the_next_backup_keeps_to_the_server_of_an_interrupted_one(cluster, folder):
    cluster.admin("bench", "clinic", "--phase", "load", "--patients", 20)
    for source in cluster.followers():
        failed = larch("backup", folder / "backups", "--server", source.id, "--dir", cluster.folder,
                       check=False, **without_room(1000))
        assert "File too large" in failed.stderr
        assert back_up(cluster) is source
        shutil.rmtree(folder / "backups")


def test_a_backup_that_would_fill_its_disk_does_not_begin_and_tries_the_other_servers(cluster, folder):
    backups = folder / "backups"

    def on_a_small_disk(*options):
        return cluster.admin("backup", backups, *options, check=False, env=faulty_disk(folder / "fault"))

    images = (f'^IMAGE({n})="{os.urandom(400_000).hex()}"\n' for n in range(25))
    cluster.client("load", "-", input="".join(images))
    source = back_up(cluster)
    cluster.admin("member", "transfer", source.id)
    files = set(backups.glob("files/*"))
    used = sum(path.stat().st_size for path in files) >> 20
    (folder / "fault").symlink_to(f"size:{used + 40}:{backups}")
    assert "the copy needs" in on_a_small_disk("--server", cluster.followers()[0].id).stderr
    assert set(backups.glob("files/*")) == files
    cluster.admin("backup", folder / "other", "--server", cluster.followers()[0].id)
    note = next((folder / "other").glob("source-*"))
    note.replace(backups / note.name)  # So that one is tried first.
    assert f"so server {source.id} is tried" in on_a_small_disk().stderr


def test_a_backup_gives_its_room_back_if_the_disk_fills_while_it_copies(cluster, folder):
    backups = folder / "backups"
    for part in range(3):  # A backup flushes, so there are several tables.
        cluster.client("load", "-", input=f'^IMAGE({part})="{os.urandom(400_000).hex()}"\n')
        source = cluster.leader()
        cluster.admin("backup", folder / "other", "--server", source.id)
    copy = Process([LARCH, "backup", backups, "--server", source.id, "--rate", "100KiB", "--dir",
                    cluster.folder], folder / "backup.log").start(faulty_disk(folder / "fault"))
    try:
        wait_for(lambda: list(backups.glob("files/*")), what="the backup to begin")
        (folder / "fault").symlink_to(f"size:20:{backups}")
        wait_for(lambda: not copy.running, what="the backup to end")
    finally:
        copy.stop()
    assert "the copy needs" in copy.log.read_text() and not list(backups.glob("files/*"))


def test_an_archive_takes_its_backup_from_servers_that_its_file_never_had(cluster, folder):
    backups = folder / "backups"
    backups.mkdir()
    busy = os.open(backups, os.O_RDONLY)
    fcntl.flock(busy, fcntl.LOCK_EX)  # As another backup would, so that the archive's has to wait.
    archiver = Archiver(cluster, backups).start()
    try:
        wait_for(lambda: "still needs a backup" in archiver.log.read_text(), what="a first try")
        for old in (1, 2, 3):
            cluster.start_newcomer(old + 3)
            cluster.admin("member", "replace", old, old + 3)
            time.sleep(1)  # Longer than between the archive's reports.
            cluster.servers[old].stop()
        os.close(busy)
        wait_for(lambda: "restores can begin" in archiver.log.read_text(), 200, what="the backup")
    finally:
        archiver.stop()


def without_room(size):
    """Options for a process whose writes fail beyond that size of a file."""
    return {"restore_signals": False,
            "preexec_fn": lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (size, size))}


def test_a_replay_that_runs_out_of_room_clears_its_scratch_space(cluster, folder):
    with archiving(cluster, folder / "backups") as archiver:
        cluster.client("load", "-", input=f'^IMAGE="{os.urandom(400_000).hex()}"\n')
        archiver.catch_up()
    shutil.rmtree(*archiver.backups.glob("log-*/changes"))  # Else nothing is replayed.
    failed = archiver.recover("^A", "--at", "latest", check=False, **without_room(200_000))
    assert failed.returncode == 74 and not list(archiver.backups.glob("larch-scratch-*"))


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs files of two users")
def test_root_leaves_another_users_backups_to_that_user(cluster, folder):
    folder.chmod(0o755)
    backups = folder / "backups"
    (backups / "files").mkdir(parents=True)
    for path in (backups, backups / "files"):
        os.chown(path, NOBODY, NOBODY)
    back_up(cluster)
    refusal = larch("backup", "--follow", backups, "--dir", cluster.folder, check=False, timeout=20)
    assert "follow as that user" in refusal.stderr
    assert {path.stat().st_uid for path in backups.rglob("*")} == {NOBODY}


def test_a_padded_number_is_decimal(cluster, folder):
    with archiving(cluster, folder / "backups") as archiver:
        def write():
            cluster.client("incr", "^A")
            archiver.catch_up()
            return archiver.history("^A")[-1]["entry"]
        wait_for(lambda: write() > 10)
        entry = write()
    assert f"through entry {entry}," in archiver.recover("^A", "--at-entry", f"{entry:013}").stderr
    for number in 10, 19:
        refusal = larch("restore", archiver.backups, "--check", "--backup", f"{number:06}", check=False)
        assert f"no backup {number}" in refusal.stderr


def test_json_listings_keep_every_byte_of_a_reference_or_value(cluster, folder):
    name = '^PAT("Łukasz","M"_$ZCH(252)_$C(9)_"ller")'
    with archiving(cluster, folder / "backups") as archiver:
        cluster.client("shell", input=f'set {name}="É"_$ZCH(181) merge ^COPY={name}')
        archiver.catch_up()
    assert [line["what"] for root in ("^PAT", "^COPY") for line in archiver.history(root)] == [
        f'set {name}="É"_$ZCH(181)', f'set ^COPY="É"_$ZCH(181) ; by merge of {name}']
    with subprocess.Popen([LARCH, "shell"], env=cluster.environment(), stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, encoding="utf-8") as shell:
        print(f'lock +{name} write "held",!', file=shell.stdin, flush=True)
        assert shell.stdout.readline() == "held\n"
        assert [lock["name"] for lock in json.loads(cluster.admin("locks", "--json").stdout)] == [name]
