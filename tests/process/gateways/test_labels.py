"""A session's label says whom it works for, wherever operators see the session."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from archiving import archiving
from cluster import LARCH, larch, wait_for


def label_of(cluster, process):
    return [row["label"] for row in cluster.listing("sessions") if row["process"] == process.process.pid][0]


@pytest.mark.parametrize("options", [[], ["--no-runs"]], ids=["runs", "awaited"])
def test_a_stuck_chart_names_its_clinician(cluster, make_directory, options):
    gtm = make_directory("--label", "DUZ", *options)
    holder, waiter = gtm.mumps(), gtm.mumps()
    holder.run('set DUZ=+"520824660123" lock +^PAT(7)')
    waiter.start('set DUZ="GRACE" lock +^PAT(7)')
    wait_for(lambda: len(cluster.listing("locks", "^PAT")) == 2)
    assert [lock["label"] for lock in cluster.listing("locks", "^PAT")] == ["520824660123", "GRACE"]
    pages = [cluster.admin(*words).stdout for words in (["locks"], ["sessions"], ["top", "--count", 1])]
    for page in [*pages, cluster.client("jobs") + "\n"]:
        assert " LABEL\n" in page and " 520824660123\n" in page and " GRACE\n" in page

    leader = cluster.leader()
    leader.kill()
    leader.start()
    cluster.await_sound()
    assert [lock["label"] for lock in cluster.listing("locks", "^PAT")] == ["520824660123", "GRACE"]


def test_each_write_has_the_value_that_the_variable_had(cluster, make_directory, folder):
    steps = [("set x=1", ""), ("set DUZ(2)=500", ""), ("set DUZ=1", "1"), ("set DUZ=DUZ+1", "2"),
             ("set DUZ=.5", ".5"), ("set DUZ=-1/4", "-.25"), ("set DUZ=1E20/3", "33333333333333333300"),
             ("set DUZ=-1234567-1", "-1234568"), ('xecute "for i=1:1:5000 set @(""v""_i)=i"', "-1234568"),
             ('set DUZ="a"_"b"', "ab"), ("new DUZ set DUZ=9", "9"), ("set x=1", "ab"),
             ("new (x) set DUZ=8", "8"), ("set x=1", "ab"), ("new (x)", "ab"), ("kill DUZ", "ab"),
             ('set DUZ=""', ""), ("set y=77,*DUZ=y", "77"), ('set DUZ=$justify("",1E6)', " " * 64)]
    m = make_directory("--label", "DUZ").mumps()
    with archiving(cluster, folder / "backups") as archive:
        for number, (code, _) in enumerate(steps):
            assert m.run(f"{code} set ^A({number})=1") == ""
        archive.catch_up()
    assert [change["label"] for change in archive.history("^A")] == [label for _, label in steps]
    assert ' for "ab"  set ^A(9)' in larch("history", "^A(9)", "--from", archive.backups).stdout


@pytest.mark.parametrize("between", ["", "lock +^L ", "tstart ():serial ", "merge ^B=^C "])
def test_a_write_never_has_the_next_users_label(cluster, make_directory, folder, between):
    """Each line is one run, but for the labels. Two processes add to one node, so that some runs are lost."""
    gtm = make_directory("--label", "DUZ")
    ending = {"lock +^L ": " lock -^L", "tstart ():serial ": " tcommit"}.get(between, "")
    step = between + "set ^A(DUZ)=$get(^N),^N=$get(^N)+1" + ending
    processes = [gtm.mumps(), gtm.mumps()]
    with archiving(cluster, folder / "backups") as archive:
        for first, m in zip((1, 101), processes):
            m.start(f"for DUZ={first}:1:{first + 99} {step}")
        assert [m.result() for m in processes] == ["", ""]
        archive.catch_up()
    changes = archive.history("^A")
    assert len(changes) == 200
    assert [each for each in changes if not each["what"].startswith(f"set ^A({each['label']})=")] == []


@pytest.mark.parametrize("options", [[], ["--no-runs"]], ids=["runs", "awaited"])
def test_a_transaction_has_the_label_of_its_commit(cluster, make_directory, folder, options):
    m = make_directory("--label", "DUZ", *options).mumps()
    with archiving(cluster, folder / "backups") as archive:
        assert m.run("for i=1:1:20 set DUZ=1 tstart (DUZ) set ^A(i)=1 set DUZ=2 tcommit") == ""
        archive.catch_up()
    assert [each["label"] for each in archive.history("^A")] == ["2"] * 20


def test_a_process_that_only_reads_is_labelled(cluster, make_directory):
    m = make_directory("--label", "DUZ").mumps()
    for user in ("ada", "grace"):
        m.run(f'set x=$get(^A),DUZ="{user}"')
        wait_for(lambda: label_of(cluster, m) == user)


def test_a_label_stays_text(cluster, make_directory):
    m = make_directory("--label", "DUZ").mumps()
    m.run('set DUZ=$char(27)_"[2J"_$char(10,13,0,155,194,155,226,128,174)_"{}%s""\\"_$char(195,169) lock +^A')
    for words in (["locks"], ["sessions"], ["top", "--count", 1]):
        assert ' ?[2J??????{}%s"\\\u00e9\n' in cluster.admin(*words).stdout
    expected = '\x1b[2J\n\r\0\ufffd\x9b\u202e{}%s"\\\u00e9'
    assert label_of(cluster, m) == expected
    for words in (["locks", "^A"], ["sessions"]):
        text = cluster.admin(*words, "--json").stdout
        assert expected in [row["label"] for row in json.loads(text)] and text.isascii()
    assert not any("[2J" in log.read_text(errors="replace") for log in cluster.folder.glob("*.log"))


@pytest.mark.parametrize("name", ["DUZ(2)", "^DUZ", "1A", "", "A" * 32])
def test_only_a_plain_variable_can_be_named(folder, name):
    done = larch("gtm-env", folder / "m", "--agent", "none", "--label", name, check=False)
    assert done.returncode == 2 and "name of a local variable" in done.stderr


def test_python_sets_a_label(cluster):
    program = """
import larch, pytest, sys
db = larch.connect()
db.set_label("Dr Ada")
with pytest.raises(larch.LimitExceeded):
    db.set_label("x" * 65)
with db.lock(("PAT", 7)):
    print(flush=True)
    sys.stdin.read()
"""
    environment = {**cluster.environment(), "PYTHONPATH": str(Path(LARCH).parent / "python")}
    with subprocess.Popen([sys.executable, "-c", program], env=environment, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as holder:
        assert holder.stdout.readline()
        assert [lock["label"] for lock in cluster.listing("locks")] == ["Dr Ada"]
