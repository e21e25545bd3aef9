"""The archived log: restores to any moment, history, and the runbook's undo."""

import bisect
import contextlib
import json
import os
import re
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from archiving import Archiver, archiving, as_text, restored
from cluster import LARCH, larch, wait_for
from load import clinic_load, lock_holder


@pytest.fixture
def archiver(cluster, folder):
    with archiving(cluster, folder / "backups") as process:
        yield process


class Writer:
    """Writes under one number after another, and notes when each write began and was acknowledged."""

    def __init__(self, name):
        self.name = name
        self.begun = []
        self.acknowledged = []

    def run(self, cluster, leaving):
        with subprocess.Popen([LARCH, "shell", "--timeout", "300"], env=cluster.environment(), text=True,
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE) as shell:
            while not leaving.wait(0.002):
                self.begun.append(time.time())
                print(f'set ^{self.name}($incr(^{self.name}))="x" write "ok",!', file=shell.stdin, flush=True)
                assert shell.stdout.readline() == "ok\n"
                self.acknowledged.append(time.time())

    def check(self, lines, moment):
        own = [line for line in lines if line.startswith(f"^{self.name}(")]
        assert own == [f'^{self.name}({number})="x"' for number in range(1, len(own) + 1)]
        assert 0 < bisect.bisect(self.acknowledged, moment) <= len(own) <= bisect.bisect(self.begun, moment)


@contextlib.contextmanager
def writing(cluster, writers):
    leaving = threading.Event()
    with ThreadPoolExecutor(len(writers)) as pool:
        runs = [pool.submit(writer.run, cluster, leaving) for writer in writers]
        try:
            wait_for(lambda: all(writer.acknowledged for writer in writers), what="the writers")
            yield
        finally:
            leaving.set()
        for run in runs:
            run.result()


def nodes_of(extract):
    return extract.splitlines()[2:]


@pytest.mark.sanitized
def test_under_faults_a_restore_has_exactly_the_writes_acknowledged_by_then(cluster, archiver, folder):
    writers = [Writer("WA"), Writer("WB")]
    moments = []

    def go_on():
        count = len(writers[0].acknowledged)
        wait_for(lambda: len(writers[0].acknowledged) > count + 100, what="more writes")

    def crash(*processes):
        for process in processes:
            process.kill()
        moments.append(time.time())
        for process in processes:
            process.start()
        cluster.await_sound()
        go_on()

    with clinic_load(cluster), writing(cluster, writers):
        crash(cluster.leader())
        crash(archiver)
        for frozen in cluster.followers():  # One of them is the archive's source.
            frozen.pause()
            archiver.catch_up()
            frozen.resume()
            cluster.await_sound()
        cluster.client("merge", "^COPY", "^ZBPAT")
        cluster.admin("backup", archiver.backups)
        go_on()
        crash(archiver, *cluster.servers.values())
        moments.append(time.time())
        go_on()
    archiver.catch_up()
    assert "gap" not in archiver.log.read_text()

    for number, moment in enumerate(moments):
        with restored(archiver.backups, folder / f"then-{number}", "--at", as_text(moment)) as then:
            lines = nodes_of(then.client("extract", "^WA", "^WB"))
            for writer in writers:
                writer.check(lines, moment)
            assert nodes_of(archiver.recover("^WA", "--at", as_text(moment)).stdout) == nodes_of(
                then.client("extract", "^WA"))
            then.admin("bench", "clinic", "--phase", "check", "--allow-lost-sessions")
            then.admin("verify")
    with restored(archiver.backups, folder / "now", "--at", "latest", "--backup", 1) as now:
        assert nodes_of(now.client("extract")) == nodes_of(cluster.client("extract"))
        assert now.client("data", "^COPY") != "0"
    assert len(archiver.history("^WA")) == 2 * len(writers[0].acknowledged)


def test_with_no_moment_the_whole_archive_is_restored(cluster, archiver, folder):
    cluster.client("set", "^A", "archived")
    archiver.catch_up()
    assert nodes_of(larch("extract", "--from", archiver.backups).stdout) == ['^A="archived"']
    assert nodes_of(larch("extract", "--from", archiver.backups, "--backup", 1).stdout) == []
    with restored(archiver.backups, folder / "new") as new:
        assert new.client("get", "^A") == "archived"


@pytest.mark.parametrize("command", ["recover", "extract"])
def test_a_file_from_the_backups_replaces_no_value_unasked(cluster, archiver, command):
    cluster.client("shell", input='set ^A(1)="old",^A(2)="old"\n')
    past = larch(command, "^A", "--from", archiver.backups, "--at", archiver.catch_up()).stdout
    cluster.client("shell", input='kill ^A set ^A(1)="new"\n')
    with lock_holder(cluster, "^A(3)"):
        done = larch("load", "-", input=past, env=cluster.environment(), check=False)
    assert done.returncode == 1 and done.stdout.startswith("conflict: ^A(1) keeps")
    assert nodes_of(cluster.client("extract")) == ['^A(1)="new"', '^A(2)="old"']
    for options in (["--overwrite"], []):
        assert cluster.client("load", *options, "-", input=past) == "-: loaded 2 nodes"
    assert cluster.client("get", "^A(1)") == "old"


def test_the_runbooks_undo_loses_nothing(cluster, archiver, folder):
    cluster.client("shell", input='set ^PAT(7,"drug",1)="warfarin",^PAT(7,"name")="Ada",^PAT(7,"ward")=1\n')
    cluster.admin("backup", archiver.backups)
    cluster.client("shell", input='kill ^PAT(7,"drug",1) set ^PAT(7,"drug",2)="aspirin",^PAT(8)="another"\n')
    cluster.client("kill", "^PAT(7)")
    cluster.client("shell", input='set ^PAT(7,"allergy")="latex",^PAT(7,"ward")=2,^PAT(7,"name")="Ada"\n')
    archiver.catch_up()

    mistake, = [change for change in archiver.history("^PAT(7)") if change["what"] == "kill ^PAT(7)"]
    chart = folder / "chart.zwr"
    chart.write_text(archiver.recover("^PAT(7)", "--at-entry", mistake["entry"] - 1).stdout)
    with lock_holder(cluster, '^PAT(7,"note")') as (holder, _):
        refusal = larch("load", "--missing-only", "--timeout", 5, chart, env=cluster.environment(),
                        check=False)
        assert refusal.returncode == 1 and "can't lock ^PAT(7)" in refusal.stderr
        holder.communicate("")
    assert cluster.client("load", "--missing-only", chart).splitlines() == [
        'conflict: ^PAT(7,"ward") keeps 2, and the file has 1',
        f"{chart}: stored 1 nodes; 1 were there already, and 1 conflicts kept their values"]
    assert nodes_of(cluster.client("extract", "^PAT(7)")) == [
        '^PAT(7,"allergy")="latex"', '^PAT(7,"drug",2)="aspirin"', '^PAT(7,"name")="Ada"',
        '^PAT(7,"ward")="2"']
    assert not list(archiver.backups.glob("larch-scratch-*"))
    larch("restore", archiver.backups, "--check")


def test_history_lists_what_took_effect_and_who_did_it(cluster, folder):
    with lock_holder(cluster, "^OPENED(1)") as (early, _), archiving(cluster, folder / "backups") as archiver:
        early.communicate('set ^A(1,2)="x"_$c(27),^A(2)=0,^A=1,^B(5)=5,$piece(^A(1,2),"^",2)="y"\n')
        between = archiver.catch_up()
        cluster.client("merge", "^A(1)", "^B")
        cluster.client("incr", "^A(1,9)", "2")
        assert "limit" in larch("shell", env=cluster.environment(), check=False,
                                input='set $piece(^A(1,3),"^",9999999)=1\n').stderr
        cluster.client("kill", "^A")
        archiver.catch_up()
    changes = archiver.history("^A(1)")
    later = ["set ^A(1,5)=5 ; by merge of ^B", "set ^A(1,9)=2 ; by $increment", "kill ^A"]
    assert [change["what"] for change in changes] == [
        'set ^A(1,2)="x"_$C(27)', "set ^A=1", 'set ^A(1,2)="x"_$C(27)_"^y" ; by $piece or $extract', *later]
    assert changes[0]["process"] == early.pid != changes[-1]["process"]
    assert changes[0]["machine"] and changes[0]["user"]
    assert [change["what"] for change in archiver.history("^A(1)", "--since", between)] == later
    assert archiver.history("^A(1)", "--until", between) == changes[:3]
    assert f"larch[{early.pid}]  set ^A=1\n" in larch("history", "^A(1)", "--from", archiver.backups).stdout


LARGE_TRANSACTIONS = """
import contextlib, larch
db = larch.connect()
for value, commits in ("kept", True), ("refused", False):
    with contextlib.suppress(larch.ConditionFailed), db.atomic() as block:
        db["A"].update(dict.fromkeys(range(10_000), value))
        block.expect_exists(("NOTHING",), not commits)
"""


def test_what_history_prints_stores_the_same_bytes_again(cluster, archiver):
    names = [b"Jos\xe9", b"Jos\xe8", "\u00c9mile".encode(), "\u202eelimE".encode()]
    texts = ["$zch(" + ",".join(map(str, name)) + ")" for name in names]
    cluster.client("load", "--no-header", "-", input="".join(f"^N({text})={text}\n" for text in texts))
    archiver.catch_up()
    before = cluster.client("extract", "--charset", "UTF-8").splitlines()[2:]
    lines = re.findall(r"  set (.*)", larch("history", "^N", "--from", archiver.backups).stdout)
    assert len(lines) == len(names) and any('"\u00c9mile"' in line for line in lines)
    cluster.client("kill", "^N")
    cluster.client("load", "--no-header", "--charset", "M", "-", input="\n".join(lines) + "\n")
    assert cluster.client("extract", "--charset", "UTF-8").splitlines()[2:] == before


def test_history_lists_what_was_archived_before_the_first_backup(cluster, folder):
    cluster.client("set", "^FILLER", os.urandom(50_000).hex())  # So that the backup is never done.
    slow = Archiver(cluster, folder / "backups")
    slow.argv += ["--rate", "1KiB"]
    try:
        slow.start()
        wait_for(lambda: "archiving the log" in slow.log.read_text(), what="the archive")
        cluster.client("set", "^A", "early")
    finally:
        slow.stop()
    with archiving(cluster, slow.backups) as archiver:
        cluster.client("set", "^A", "late")
        archiver.catch_up()
    assert [change["what"] for change in archiver.history("^A")] == ['set ^A="early"', 'set ^A="late"']


def test_the_latest_moment_of_a_folder_with_no_archive_is_its_newest_backup(cluster, folder):
    cluster.client("set", "^A", "kept")
    cluster.admin("backup", folder / "backups")
    done = larch("recover", "^A", "--from", folder / "backups", "--at", "latest")
    assert nodes_of(done.stdout) == ['^A="kept"'] and "no archived log" in done.stderr


def test_history_lists_the_parts_of_a_transaction_only_if_it_committed(cluster, archiver):
    subprocess.run([sys.executable, "-c", LARGE_TRANSACTIONS], check=True,
                   env={**cluster.environment(), "PYTHONPATH": str(Path(LARCH).parent / "python")})
    archiver.catch_up()
    assert [change["what"] for change in archiver.history("^A(7)")] == ['set ^A(7)="kept"']
    assert nodes_of(archiver.recover("^A(7)", "--at", "latest").stdout) == ['^A(7)="kept"']


def test_a_damaged_or_missing_piece_is_named_and_what_is_before_it_still_serves(cluster, archiver, folder):
    cluster.client("set", "^A", "early")
    early = archiver.catch_up()
    archiver.catch_up()
    cluster.client("set", "^A", "late")
    archiver.catch_up()
    archiver.stop()
    segment, = archiver.segments()
    intact = segment.read_bytes()
    for damaged in (intact[:-1] + bytes([intact[-1] ^ 1]), intact[:-1], None):
        segment.unlink() if damaged is None else segment.write_bytes(damaged)
        for words in (["restore", "--check"], ["restore", "--at", "latest", "--dir", folder / "new"],
                      ["history", "^A"], ["history", "--admin"], ["recover", "^A", "--at", "latest"]):
            refusal = larch(*words, "--from", archiver.backups, check=False)
            assert refusal.returncode == 1, words
            assert ("are missing" if damaged is None else segment.name) in refusal.stderr
        assert not (folder / "new").exists()
        if damaged:
            assert nodes_of(archiver.recover("^A", "--at", early).stdout) == ['^A="early"']
    segment.write_bytes(intact)

    for moment, cause in [(as_text(time.time() + 60), "ends before that"),
                          ("2020-01-01 12:00", "is that old"), ("yesterday", "is not a time")]:
        refusal = archiver.recover("^A", "--at", moment, check=False)
        assert refusal.returncode != 0 and cause in refusal.stderr and not refusal.stdout


def test_a_damaged_block_of_the_backup_never_shapes_what_is_recovered(cluster, folder):
    cluster.admin("bench", "clinic", "--phase", "load", "--patients", 100)
    with archiving(cluster, folder / "backups") as archiver:
        table = max((archiver.backups / "files").iterdir(), key=lambda path: path.stat().st_size)
    intact = table.read_bytes()
    whole = nodes_of(archiver.recover("^ZBPAT", "--at", "latest").stdout)
    middle = len(intact) // 2
    table.write_bytes(intact[:middle] + bytes([intact[middle] ^ 1]) + intact[middle + 1:])
    refusal = archiver.recover("^ZBPAT", "--at", "latest", check=False)
    assert refusal.returncode != 0 and "a table of backup 1" in refusal.stderr
    assert table.name in larch("restore", archiver.backups, "--check", "--backup", 1, check=False).stderr
    table.write_bytes(intact)
    assert nodes_of(archiver.recover("^ZBPAT", "--at", "latest").stdout) == whole
    assert not list(archiver.backups.glob("larch-scratch-*"))


def test_servers_keep_the_log_for_a_stopped_archive_and_show_its_age(cluster, archiver, folder):
    def figure(name):
        return [server["counters"][name] for server in cluster.status()["servers"]]

    def write_more_than_servers_keep():
        lines = "".join(f'^BIG({number % 4})="{"x" * 1_000_000}"\n' for number in range(100))
        for _ in range(5):
            cluster.client("load", "-", input="label\n05-JAN-2027 12:00:00 ZWR\n" + lines)

    wait_for(lambda: figure("archives") == [1] * 3, what="the archive's report")
    archiver.stop()
    wait_for(lambda: min(figure("archive_age_ms")) > 2000, what="the archive to age")
    write_more_than_servers_keep()
    cluster.leader().restart()
    archiver.start()
    archiver.catch_up()
    assert "gap" not in archiver.log.read_text()

    archiver.stop()
    cluster.admin("backup", "--unfollow")
    wait_for(lambda: figure("archives") == figure("archive_age_ms") == [0] * 3, what="no archive")
    cluster.client("set", "^A", "in the gap")
    lost = as_text(time.time())
    # A server drops its log only once its store has flushed, and any that still had it would fill the gap.
    segments = [file for server in cluster.servers.values() for file in server.data.glob("log/*.log")]
    assert segments
    wait_for(lambda: write_more_than_servers_keep() or not any(map(Path.exists, segments)), timeout=600)
    for server in cluster.servers.values():  # As if a day had passed.
        for kept in server.data.glob("log/*.kept"):
            kept.unlink(missing_ok=True)
    parted = archiver.segments()[0].with_name("parted")  # As if it had stopped because writes were lost.
    parted.touch()
    assert "has lost writes" in larch(*archiver.argv[1:], check=False).stderr
    parted.unlink()
    archiver.start()
    wait_for(lambda: "backup 2" in larch("restore", archiver.backups, "--list").stdout, what="a new backup")
    assert "has a gap" in archiver.log.read_text()
    assert "are missing" in archiver.recover("^A", "--at", lost, check=False).stderr
    assert nodes_of(archiver.recover("^A", "--at", archiver.catch_up()).stdout) == ['^A="in the gap"']
    assert larch("restore", archiver.backups, "--check").stdout.count("the log from entry") == 2
    assert "has a gap" in larch("history", "--admin", "--from", archiver.backups).stderr

    cluster.admin("backup", archiver.backups, "--keep", 2)
    assert len(archiver.segments()) == 1
    larch("restore", archiver.backups, "--check")


def test_operators_actions_are_recorded_with_their_certificates(cluster, archiver, folder):
    larch("init", "--config", cluster.config, "--operator", "night", "--agent", "app1")
    shutil.copy(cluster.folder / "certs" / "admin-night.pem", cluster.folder / "certs" / "admin.pem")
    since = archiver.catch_up()
    with lock_holder(cluster, "^L") as (_, session):
        cluster.admin("sessions", "end", session)
    source = cluster.followers()[0].id
    cluster.admin("backup", folder / "elsewhere", "--server", source)
    cluster.start_newcomer(4)
    cluster.admin("member", "add", 4)
    cluster.admin("member", "remove", 4)
    cluster.admin("revoke", "agent-app1")
    archiver.catch_up()

    live = cluster.admin("history", "--admin", "--json", "--since", since).stdout.splitlines()
    for acts in (map(json.loads, live), archiver.history("--admin", "--since", since)):
        assert [(act["certificate"], act["what"]) for act in acts if "log" not in act["what"]] == [
            ("admin-night", what) for what in [
                f"end session {session}", f"copy the store of server {source}", "count a backup as finished",
                f"add server 4 at 127.0.0.1:{cluster.port + 3}", "remove server 4", "revoke agent-app1"]]
