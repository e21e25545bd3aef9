"""`larch access` says who read or wrote which chart."""

import contextlib
import getpass
import json
import os
import re
import signal
import subprocess
import sys
import time
from datetime import datetime
from pathlib import Path

import pytest

from archiving import archiving, as_text
from cluster import LARCH, larch, wait_for

AUDIT = '\n[audit]\ncharts = ["^PAT", "^OR(100)"]\n'


@pytest.fixture
def archive(cluster, folder):
    for file in cluster.folder.glob("*.toml"):
        file.write_text(file.read_text() + AUDIT)
    cluster.client("shell", input="".join(f'set ^PAT({n},"name")={n}\n' for n in range(1, 10)))
    for agent in cluster.agents:
        agent.restart()
        wait_for(agent.is_listening)
    with archiving(cluster, folder / "backups") as archiver:
        yield archiver


def accesses(archive, *words):
    lines = larch("access", *words, "--from", archive.backups, "--json").stdout.splitlines()
    return [json.loads(line) for line in lines]


def touches(archive, *words):
    """Once every session has ended."""
    archive.catch_up()
    return {f"{each['what']} {each['first']}" + (f"..{each['last']}" if each["last"] != each["first"] else "")
            for each in accesses(archive, *words)}


def python(cluster, program):
    environment = {**cluster.environment(), "PYTHONPATH": str(Path(LARCH).parent / "python")}
    subprocess.run([sys.executable, "-c", "import larch\ndb = larch.connect()\n" + program], env=environment,
                   check=True)


def test_a_time_that_the_archive_has_not_reached_is_never_answered_with_nobody(cluster, archive):
    before = archive.catch_up()
    archive.stop()
    later = as_text(time.time())
    cluster.admin("backup", archive.backups)
    for question, code in (["access", "^PAT"], 3), (["history", "^PAT"], 1), (["history", "--admin"], 1):
        def ask(*times):
            return larch(*question, *times, "--from", archive.backups, check=False)

        for option in "--since", "--until":
            assert ask(option, later).returncode == code
        assert "nothing later" in ask("--since", before).stderr
        assert "the archive begins then" in ask("--since", "2020-01-01 12:00").stderr
        answer = ask("--until", before)
        assert answer.returncode == 0 and "can be listed" not in answer.stderr


def test_a_read_between_two_folders_is_listed_or_is_a_gap(cluster, archive, folder):
    since = archive.catch_up()
    archive.stop()
    cluster.client("get", '^PAT(7,"name")')
    cluster.admin("backup", folder / "other")  # By now the note of that read is in the log.
    archive.log.unlink()
    with archiving(cluster, folder / "new") as new:
        new.catch_up()
    answer = larch("access", "^PAT(7)", "--since", since, "--from", new.backups, check=False)
    assert answer.returncode == 3 or "read ^PAT(7)" in answer.stdout


@pytest.mark.parametrize("options", [[], ["--no-runs"]], ids=["runs", "awaited"])
def test_each_kind_of_m_reference_is_noted_cached_or_not(archive, make_directory, options):
    cases = [('set x=^PAT(1,"name")', {"read ^PAT(1)"}),
             ('set x=^PAT(1,"name")', {"read ^PAT(1)"}),
             ('set x=$data(^PAT(2)),x=$order(^PAT(3,""))', {"read ^PAT(2)", "read ^PAT(3)"}),
             ('set x=$order(^PAT(3)),x=$data(^PAT),^OTHER(1)=1,^OR(101,1)=1 lock +^PAT(1),-^PAT(1)', set()),
             ('set x=$query(^PAT(3,"name"))', {"read ^PAT(3)", "read ^PAT(4)"}),
             ('set ^PAT(5,"a")=^PAT(6,"name") kill ^OR(100,7,0)',
              {"wrote ^PAT(5)", "read ^PAT(6)", "wrote ^OR(100,7)"}),
             ('tstart ():serial set ^PAT(7,"a")=^PAT(8,"name") tcommit', {"wrote ^PAT(7)", "read ^PAT(8)"}),
             ('tstart ():serial set ^PAT(7,"a")=^PAT(8,"name") trollback', {"read ^PAT(8)"}),
             ("merge x=^PAT(9)", {"read ^PAT(9)"}),
             ("merge ^OR(100,1)=^PAT(9)", {"read ^PAT(9)", "wrote ^OR(100,1)"}),
             ("kill ^OR", {"wrote ^OR(100)"})]
    m = make_directory("--label", "DUZ", *options).mumps()
    for number, (code, _) in enumerate(cases):
        assert m.run(f"set DUZ={number} {code}") == ""
    m.halt()
    for number, (code, expected) in enumerate(cases):
        assert touches(archive, "--label", number) == expected, code
    assert {each["label"] for each in accesses(archive, "^PAT(8)")} == {"6", "7"}
    assert [each["label"] for each in accesses(archive, '^OR(100,55,"x")')] == ["10"]
    assert re.fullmatch(rf'\S+Z  {getpass.getuser()}@\S+  mumps\[{m.process.pid}\] for 4  read \^PAT\(4\)\n',
                        larch("access", "^PAT(4)", "--from", archive.backups).stdout)


def test_python_omi_walks_merges_and_extracts_are_noted(cluster, archive, dial):
    python(cluster, """
db.set_label("walk")
assert len(list(db.walk(("PAT",)))) == 9
db.set_label("merge")
db.merge(("COPY",), ("PAT",))
db.set_label("deferred")
with db.deferred():
    db["PAT", 2, "a"] = 1
    db.set_label("next")
    db["PAT", 3, "a"] = 1
""")
    assert touches(archive, "--label", "walk") == {"read ^PAT(1)..^PAT(9)"}
    assert touches(archive, "--label", "merge") == {"read ^PAT"}
    assert touches(archive, "--label", "deferred") == {"wrote ^PAT(2)"}
    assert touches(archive, "--label", "next") == {"wrote ^PAT(3)"}

    omi = dial()
    omi.connect()
    omi.get(("^PAT", 4, "name"))
    cluster.client("extract", "^PAT(5)")
    cluster.client("get", '^PAT(6,"name")')
    wait_for(lambda: touches(archive, "--label", "") == {"read ^PAT(4)", "read ^PAT(5)", "read ^PAT(6)"})
    assert {each["label"] for each in accesses(archive, "^PAT(8)")} == {"walk", "merge"}
    assert accesses(archive, "--user", "nobody-at-all") == []


def test_only_what_lies_between_two_times_is_listed(cluster, archive):
    times = []
    for chart in (1, 2, 3):
        cluster.client("get", f'^PAT({chart},"name")')
        times.append(archive.catch_up())
    assert touches(archive, "--since", times[0], "--until", times[1]) == {"read ^PAT(2)"}
    assert touches(archive, "--since", as_text(time.time() + 60)) == set()


@pytest.mark.parametrize("away", ["agent", "servers", "dead agent"])
@pytest.mark.parametrize("halts", [False, True], ids=["pinging", "closing"])
def test_an_outage_after_a_read_does_not_move_its_time(cluster, archive, make_directory, away, halts):
    victims = cluster.servers.values() if away == "servers" else cluster.agents
    m = make_directory("--label", "DUZ").mumps()
    before = time.time()
    m.run('set DUZ=1,x=^PAT(1,"name")')
    after = time.time()
    for victim in victims:
        victim.kill() if away == "dead agent" else victim.pause()
    if halts:
        m.start("halt")
    time.sleep(5)
    resumed = time.time()
    for victim in victims:
        victim.start() if away == "dead agent" else victim.resume()
    wait_for(lambda: touches(archive) == {"read ^PAT(1)"})
    [noted] = accesses(archive)
    earliest, latest = (datetime.fromisoformat(noted[end]).timestamp() for end in ("earliest", "time"))
    assert earliest <= after and before <= latest < resumed


@pytest.mark.parametrize("end", ["os._exit(0)", "os.kill(os.getpid(), 9)", "os.execlp('true', 'true')"])
def test_a_program_that_ends_without_a_close_is_listed(cluster, archive, end):
    with contextlib.suppress(subprocess.CalledProcessError):
        python(cluster, f'import os\ndb.set_label("ada")\ndb.get(("PAT", 1, "name"))\n{end}')
    wait_for(lambda: not os.listdir(cluster.agents[0].socket + ".wills"))
    assert touches(archive, "--label", "ada") == {"read ^PAT(1)"}


def test_so_are_those_that_die_with_their_agent_and_only_once(cluster, archive, make_directory, dial):
    m, omi = make_directory("--label", "DUZ").mumps(), dial()
    omi.connect()
    for chart in range(1, 9):
        m.run(f'set DUZ=1,x=^PAT({chart},"name") hang .3')
    omi.get(("^PAT", 9, "name"))
    cluster.agents[0].kill()
    m.process.kill()
    m.process.wait()
    cluster.agents[0].start()
    wait_for(lambda: not os.listdir(cluster.agents[0].socket + ".wills"))
    archive.catch_up()
    assert sorted(each["first"] for each in accesses(archive)) == [f"^PAT({chart})" for chart in range(1, 10)]


def test_nothing_that_is_left_among_the_wills_keeps_another_from_the_record(cluster, archive):
    wills = Path(cluster.agents[0].socket + ".wills")
    os.mkfifo(wills / "pipe")
    (wills / "folder").mkdir()
    (wills / "link").symlink_to(cluster.config)
    for number, noise in enumerate([b"\xff" * 99, b"\0" * 99, b"\x7f"]):
        (wills / str(number)).write_bytes(noise)
    python(cluster, 'import os\ndb.get(("PAT", 1, "name"))\nos._exit(0)')
    wait_for(lambda: len(os.listdir(wills)) == 3)
    assert touches(archive) == {"read ^PAT(1)"} and cluster.config.exists()


def test_a_read_before_a_pause_is_listed_with_both_its_ends(archive, make_directory):
    m = make_directory().mumps()
    m.run('set x=^PAT(1,"name")')
    m.process.send_signal(signal.SIGSTOP)
    paused = time.time()
    time.sleep(4)
    m.process.send_signal(signal.SIGCONT)
    m.halt()
    archive.catch_up()
    times = re.findall(r"\S+Z", larch("access", "--from", archive.backups).stdout)
    assert min(datetime.fromisoformat(each).timestamp() for each in times) < paused + 2


@pytest.mark.sanitized
def test_no_read_is_lost_or_doubled_by_crashes_of_the_leader_the_agent_and_the_archive(cluster, archive):
    def crash(process):
        process.kill()
        process.start()

    with subprocess.Popen([LARCH, "shell"], env=cluster.environment(), text=True, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as shell:
        charts = iter(range(1000, 10**6))
        for victim in (cluster.leader, lambda: cluster.agents[0], lambda: archive, cluster.leader):
            process = victim()
            for step in (process.pause, lambda: crash(process), cluster.await_sound):
                for _ in range(20 if step is not process.pause else 1):
                    print(f"write $data(^PAT({next(charts)}))", file=shell.stdin, flush=True)
                step()
                time.sleep(1.1)  # So that a ping meets each state.
        assert shell.communicate()[0].split() == ["0"] * (next(charts) - 1000)
    archive.catch_up()
    noted = sorted(int(each["first"][5:-1]) for each in accesses(archive))
    assert noted == list(range(1000, next(charts) - 1))


def test_a_scan_that_outruns_the_notes_leaves_no_chart_out(archive, make_directory):
    m = make_directory("--label", "DUZ").mumps()
    m.run('set DUZ=$justify("",64) for i=1:1:100000 if $data(^PAT(i))')
    m.halt()
    archive.catch_up()
    ranges = [(int(each["first"][5:-1]), int(each["last"][5:-1])) for each in accesses(archive)]
    covered = {chart for first, last in ranges for chart in range(first, last + 1)}
    assert covered == set(range(1, 100001))


def test_a_changed_record_is_refused(cluster, archive):
    cluster.client("get", '^PAT(1,"name")')
    archive.catch_up()
    archive.stop()
    seal = larch("access", "--check", "--from", archive.backups).stdout.split()[-1]
    logged = re.search(r"has the seal (\S+)", archive.log.read_text())[1]
    larch("access", "--check", "--seal", seal, "--seal", logged, "--from", archive.backups)
    larch("restore", "--check", "--from", archive.backups)
    [file] = archive.backups.glob("access-*/*.log")
    whole = file.read_bytes()
    for changed in (whole[:-1], whole[:60] + bytes([whole[60] ^ 1]) + whole[61:]):
        file.write_bytes(changed)
        for words in (["--check"], ["^PAT(1)"]):
            done = larch("access", *words, "--from", archive.backups, check=False)
            assert done.returncode == 1 and file.name in done.stderr
        assert larch("restore", "--check", "--from", archive.backups, check=False).returncode == 1

    file.parent.rename(archive.backups / "aside")
    archive.start()
    archive.catch_up()
    done = larch("access", "--check", "--seal", seal, "--from", archive.backups, check=False)
    assert done.returncode == 1 and "lacks the seal" in done.stderr


def test_a_damaged_record_that_was_set_aside_is_a_gap_only_in_its_own_time(cluster, archive):
    archive.catch_up()
    archive.stop()
    [file] = archive.backups.glob("access-*/*.log")
    file.write_bytes(file.read_bytes()[:-1])
    file.parent.rename(file.parent.with_suffix(".old"))
    archive.start()
    archive.catch_up()
    since = archive.catch_up()
    cluster.client("get", '^PAT(1,"name")')
    assert touches(archive, "--since", since) == {"read ^PAT(1)"}
    assert larch("access", "--from", archive.backups, check=False).returncode == 3
    larch("access", "--check", "--from", archive.backups)


def test_it_outlasts_the_backups_and_is_encrypted_with_them(cluster, archive, folder, monkeypatch):
    key = folder / "key"
    key.write_text(os.urandom(32).hex())
    key.chmod(0o600)
    archive.stop()
    monkeypatch.setenv("LARCH_KEY_FILE", str(key))
    with archiving(cluster, folder / "encrypted") as encrypted:
        wait_for(encrypted.reach)
        python(cluster, 'db.set_label("Ada Lovelace")\ndb.get(("PAT", 1))')
        encrypted.catch_up()
        cluster.admin("backup", "--to", encrypted.backups, "--keep", 1)
        assert touches(encrypted, "--label", "Ada Lovelace") == {"read ^PAT(1)"}
    assert not any(b"Lovelace" in file.read_bytes() for file in encrypted.backups.glob("access-*/*"))
    monkeypatch.delenv("LARCH_KEY_FILE")
    assert "key" in larch("access", "--from", encrypted.backups, check=False).stderr


def test_nothing_is_recorded_unless_charts_are_named(cluster, folder):
    with archiving(cluster, folder / "backups") as archive:
        cluster.client("set", "^PAT(1)", "1")
        archive.catch_up()
    done = larch("access", "--from", archive.backups, check=False)
    assert done.returncode == 1 and "no record of access" in done.stderr


@pytest.mark.parametrize("setting", ['charts = ["^PAT(*)"]', 'charts = [""]', 'charts = 1', "keep_days = 0"])
def test_a_wrong_setting_is_refused(cluster, setting):
    wrong = cluster.folder / "wrong.toml"
    wrong.write_text(f"{cluster.config.read_text()}\n[audit]\n{setting}\n")
    done = larch("status", "--config", wrong, check=False)
    assert done.returncode == 1 and re.search(rf"wrong.toml:\d+: `{setting.split()[0]}`", done.stderr)
