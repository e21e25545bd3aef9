"""What a limited certificate may do, in each client and tool."""

import json
import shutil
import subprocess
import sys
import textwrap
from pathlib import Path

import pytest

from cluster import LARCH, Cluster, larch, wait_for
from load import lock_holder
from omi_client import OmiError
from test_careless_clients import ANSWERS, READS, Nonsense, RawSession, listed

CHARTS = {'^PAT(7,"name")': "Ada", '^PAT(7,"ward")': "B", '^PAT(8,"name")': "hidden", "^LOG(1)": "seen"}


def machine(cluster, kind, name, *rights):
    """The configuration of a machine that has only this new certificate."""
    larch("init", "--config", cluster.config, f"--{kind}", name, *rights)
    role = "agent" if kind == "agent" else "admin"
    certificates = cluster.folder / name / "certs"
    certificates.mkdir(parents=True)
    shutil.copy(cluster.folder / "certs" / "ca.pem", certificates)
    shutil.copy(cluster.folder / "certs" / f"{role}-{name}.pem", certificates / f"{role}.pem")
    return shutil.copy(cluster.config, certificates.parent)


def limit(cluster, *rights):
    """Makes the first agent agent-ward. The second keeps every right."""
    for reference, value in CHARTS.items():
        cluster.client("set", reference, value, agent=1)
    config = machine(cluster, "agent", "ward", *rights)
    agent = cluster.agents[0]
    agent.argv = [config if word.endswith("larch.toml") else word for word in agent.argv]
    agent.restart()
    wait_for(agent.is_listening)
    return cluster


@pytest.fixture
def ward(cluster):
    return limit(cluster, "--write", "^PAT(7)", "--read", "^LOG")


def is_refused(cluster, *arguments):
    done = larch(*arguments, env=cluster.environment(), check=False)
    assert "hidden" not in done.stdout + done.stderr
    return done.returncode == 1 and "has no right to" in done.stderr


def python(cluster, program):
    environment = {**cluster.environment(), "PYTHONPATH": str(Path(LARCH).parent / "python")}
    start = f"import larch, pytest, subprocess\ndb = larch.connect()\nLARCH = {LARCH!r}\n"
    subprocess.run([sys.executable, "-c", start + textwrap.dedent(program)], env=environment, check=True,
                   cwd=cluster.folder, timeout=120)


def record(cluster):
    lines = cluster.admin("history", "--admin", "--json").stdout.splitlines()
    return [(act["certificate"], act["what"]) for act in map(json.loads, lines)]


@pytest.mark.sanitized
def test_a_read_only_agent_changes_nothing_and_stays_so_when_renewed(cluster):
    limit(cluster, "--read-only")
    before = cluster.client("extract").splitlines()[2:]
    assert len(before) == len(CHARTS)
    for command in (["set", "^A", 1], ["kill", "^PAT(7)"], ["incr", "^N"], ["merge", "^A", "^LOG"]):
        assert is_refused(cluster, *command)
    assert cluster.client("extract", agent=1).splitlines()[2:] == before

    wait_for(lambda: ("agent-ward", "refused: write ^PAT") in record(cluster))
    assert any(who == "agent-ward" and "extract the whole tree" in what for who, what in record(cluster))

    larch("init", "--config", cluster.config, "--renew")
    larch("init", "--config", cluster.config, "--agent", "ward", "--read-only")
    other = larch("init", "--config", cluster.config, "--agent", "ward", "--everything", check=False)
    assert "larch rights agent-ward" in other.stderr


@pytest.mark.sanitized
def test_walks_stop_at_the_edge_and_no_cache_holds_more(ward):
    for _ in range(8):  # By then the agent would have cached the neighbours.
        assert ward.client("order", '^PAT(7,"name")') == "ward"
        assert ward.client("query", '^PAT(7,"ward")') == ""
        assert is_refused(ward, "get", '^PAT(8,"name")')
    for command in (["data", "^PAT"], ["order", "^PAT(7)"], ["order", "^LOG"], ["query", "^PAT"],
                    ["get", "^PAT(9)"], ["extract"], ["extract", "^PAT"], ["kill", "^PAT"],
                    ["merge", "^PAT(7,1)", "^PAT(8)"], ["merge", "^LOG(2)", "^PAT(7)"]):
        assert is_refused(ward, *command), command
    ward.client("merge", "^PAT(7,1)", "^LOG")
    assert '^PAT(7,1,1)="seen"' in ward.client("extract", "^PAT(7)")


def test_a_refusal_leaves_a_session_in_order_across_failovers(ward):
    python(ward, """
        with pytest.raises(larch.Denied), db.atomic() as block:
            block["PAT", 7, "name"] = "lost"
            block["LOG", 1] = "lost"
        with pytest.raises(larch.Denied), db.atomic() as block:
            for n in range(5000):
                block["PAT", 7, "many", n] = n
            block["LOG", 1] = "lost"
        with pytest.raises(larch.Denied):
            db["LOG"].lock(shared=True)
        with pytest.raises(larch.Denied), db.deferred():
            db["PAT", 7, "ward"] = "C"
            db["LOG", 1] = "lost"
        assert db["PAT", 7].to_dict() == {"name": b"Ada", "ward": b"C"}

        count = 0
        for _ in range(3):
            transfer = subprocess.Popen([LARCH, "member", "transfer", "--dir", "."])
            while transfer.poll() is None:
                count += 1
                assert db["PAT", 7, "count"].increment() == count
                with pytest.raises(larch.Denied):
                    db["LOG", 2].increment()
        assert db["LOG"].to_dict() == {1: b"seen"}
    """)
    assert sum("refused" in what for _, what in record(ward)) < 20


def test_new_rights_end_what_is_cached_and_outlast_a_restart(ward):
    python(ward, """
        def give(*rights):
            subprocess.run([LARCH, "rights", "agent-ward", *rights, "--dir", "."], check=True)
            db["PAT", 7, "count"].increment()

        give("--everything")
        with db["PAT", 7].lock():
            assert all(db["PAT", 8, "name"].text == "hidden" for _ in range(1000))
            give("--write", "^PAT(7)")
            with pytest.raises(larch.Denied):
                db["PAT", 8, "name"].text
    """)
    for server in ward.servers.values():
        server.restart()
    assert is_refused(ward, "get", "^LOG(1)")
    assert ward.listing("rights", "agent-ward") == {"agent-ward": "write ^PAT(7)"}
    for slip in (["agent-wart", "--read-only"], ["agent-ward", "--watch"], ["admin", "--watch"],
                 ["server-1", "--read-only"], ["agent-ward", "--read", "^PAT("]):
        assert ward.admin("rights", *slip, check=False).returncode != 0


@pytest.mark.sanitized
def test_nonsense_stops_no_server_and_reaches_nothing_hidden(cluster):
    cluster.client("set", "^B(1)", "hidden")
    limit(cluster, "--write", "^A(1)")
    nonsense = Nonsense(seed=1)
    session = RawSession(cluster.agents[0].socket, nonce=1)
    for _ in range(300):
        session.execute(nonsense.command())
        batch = listed([nonsense.read() for _ in range(3)])
        assert b"hidden" not in session.ask(READS, session.credentials + b"\x01\x01" + batch + b"\0", ANSWERS)
    assert cluster.client("extract", "^B", agent=1).splitlines()[2:] == ['^B(1)="hidden"']
    assert all(server.running for server in cluster.servers.values())


def test_omi_answers_not_authorized(ward, dial):
    omi = dial()
    omi.connect()
    for call, *arguments in ([omi.set, ["^LOG", 1], "x"], [omi.get, ["^PAT", 8]], [omi.lock, ["^LOG"]]):
        with pytest.raises(OmiError) as raised:
            call(*arguments)
        assert raised.value.kind == 1
    omi.unlock(["^LOG"])
    assert omi.get(["^LOG", 1]) == b"seen"


def test_m_raises_at_the_very_command(ward, make_directory):
    mumps = make_directory().mumps()
    for command in ("set ^LOG(1)=1", "kill ^PAT", "if $get(^PAT(8))", "if $increment(^LOG(2))", "lock +^LOG",
                    "merge ^LOG(3)=^PAT(7)", "merge ^PAT(7,3)=^PAT(8)", "if $order(^PAT(7))",
                    "set ^TMP(1,1)=1"):
        line = f"set at=1,^PAT(7,1)=1 {command} set at=2,^PAT(7,1)=2"
        for begin, end in (("", ""), ("tstart ()", "tcommit")):
            assert mumps.run("kill ^PAT(7,1)") == ""
            assert "%LARCH-E-DENIED" in mumps.run(f'{begin} do try("{line}") {end}'.strip()), command
            assert mumps.run("write at,^PAT(7,1),$tlevel") == "110", (command, begin)
    assert mumps.run('merge copy=^PAT(7) write copy("ward")') == "B"
    assert ward.client("extract", "^LOG").splitlines()[2:] == ['^LOG(1)="seen"']


def test_scratch_nodes_need_the_right_to_write(cluster, either):
    limit(cluster, "--read-only")
    assert "no right to write ^TMP" in either.mumps().run("set ^TMP($job,1)=1")


def test_a_report_that_may_write_only_scratch_is_seen_by_others(cluster, either):
    limit(cluster, "--read", "all", "--write", "^TMP")
    report = either.mumps()
    assert report.run('kill ^TMP($job) merge ^TMP($job)=^PAT set ^TMP("LIST",$job)=1') == ""
    assert report.run("tstart () kill ^TMP($job,7) set ^TMP($job,9)=$increment(^TMP($job)) tcommit") == ""
    assert report.run('write $order(^TMP($job,"")),$order(^TMP(""),-1),$data(^TMP($job))') == "8LIST11"
    assert cluster.client("data", report.run("write $name(^TMP($job))"), agent=1) == "11"
    assert not any("refused" in what for _, what in record(cluster))
    assert "%LARCH-E-DENIED" in report.run("kill ^PAT(7)")


def test_a_restore_keeps_what_larch_rights_set(cluster, folder):
    cluster.admin("rights", "agent", "--read-only")
    cluster.admin("backup", folder / "backups")
    restored = Cluster(folder / "restored")
    larch("restore", "--from", folder / "backups", "--dir", restored.folder, "--port", restored.port)
    try:
        assert is_refused(restored.start(), "set", "^A", 1)
        restored.admin("rights", "agent", "--everything")
        restored.client("set", "^A", 1)
    finally:
        restored.stop()


@pytest.mark.sanitized
def test_operators_do_only_their_duty(cluster, folder):
    watcher = machine(cluster, "operator", "desk", "--watch")
    keeper = machine(cluster, "operator", "night", "--backup")
    with subprocess.Popen([LARCH, "shell"], stdin=subprocess.PIPE, env=cluster.environment()) as shell:
        shell.stdin.write(b'lock +^PAT("hidden")\n')
        shell.stdin.flush()
        wait_for(lambda: cluster.listing("locks"))
        for view in (["locks"], ["top", "--count", 1]):
            shown = larch(*view, "--config", watcher).stdout
            assert "^PAT" in shown and "hidden" not in shown

    orders = [["member", "transfer"], ["revoke", "agent"], ["sessions", "end", 1], ["verify"],
              ["rights", "admin-desk", "--everything", "--unlisted"]]
    for config, more in ((keeper, []), (watcher, [["backup", folder / "no"], ["locks", '^PAT("hidden")']])):
        for order in orders + more:
            assert "has no right" in larch(*order, "--config", config, check=False).stderr, order

    def backup_time():
        return max(each["counters"]["backup_timestamp_seconds"] for each in cluster.status()["servers"])

    assert backup_time() == 0
    larch("backup", folder / "backups", "--config", keeper)
    assert backup_time() > 0
    cluster.admin("rights", "admin-night", "--watch")
    for more in [], ["--follow"]:
        refused = larch("backup", folder / "backups", *more, "--config", keeper, check=False)
        assert "has no right" in refused.stderr
    expected = {("admin-desk", "refused: transfer"), ("admin-night", "count a backup as finished"),
                ("admin", "give admin-night the rights: watch")}
    wait_for(lambda: expected <= set(record(cluster)))


def test_the_feed_gives_only_what_its_agent_may_read(ward):
    ward.client("merge", '^PAT(7,"ward")', "^LOG", agent=1)
    ward.client("shell", agent=1, input='set ^PAT="hidden" kill ^PAT(8) kill ^PAT\n')
    for references in [], ["^PAT"], ["^PAT(7)", "^PAT(8)"], ["--follow", "^PAT(70)"]:
        assert is_refused(ward, "changes", *references)
    assert [json.loads(line)["ref"] for line in ward.client("changes", "^PAT(7)").splitlines()] == [
        '^PAT(7,"name")', '^PAT(7,"ward")', '^PAT(7,"ward",1)', "^PAT"]
    python(ward, "with pytest.raises(larch.Denied): next(larch.changes('PAT'))")


def test_a_running_agent_takes_the_rights_of_a_new_certificate(cluster):
    def read_chart():
        return larch("get", "^PAT(8)", env=cluster.environment(), check=False)

    certificates = cluster.folder / "certs"
    shutil.copy(certificates / "agent.pem", cluster.folder / "unlimited.pem")
    larch("init", "--config", cluster.config, "--agent", "ward", "--write", "^PAT(7)")
    cluster.client("set", "^PAT(8)", "hidden")
    with lock_holder(cluster, "^PAT(7)"):
        [held] = cluster.listing("locks")
        shutil.copy(certificates / "agent-ward.pem", certificates / "agent.pem")
        wait_for(lambda: "has no right" in read_chart().stderr)
        assert is_refused(cluster, "set", "^PAT(8)", 1)
        cluster.client("set", "^PAT(7)", 1)
        shutil.copy(cluster.folder / "unlimited.pem", certificates / "agent.pem")
        wait_for(lambda: read_chart().stdout == "hidden\n")
        assert [lock["session"] for lock in cluster.listing("locks")] == [held["session"]]


def test_no_watcher_or_log_sees_the_subscripts_in_rights(cluster):
    watcher = machine(cluster, "operator", "desk", "--watch")
    cluster.admin("rights", "agent", "--read", '^PAT("a)"_$C(9),"hidden")', "--write", "^LOG(1)")
    cluster.admin("rights", "agent-long", "--unlisted", "--read", '^PAT("' + "hidden" * 100 + '")')
    wait_for(lambda: sum("hidden" in what for _, what in record(cluster)) == 2)
    for view in (["rights"], ["history", "--admin"]):
        shown = larch(*view, "--config", watcher).stdout
        assert "read ^PAT(...); write ^LOG(...)" in shown and "hidden" not in shown
    assert "hidden" in cluster.admin("rights").stdout
    assert not any("hidden" in log.read_text() for log in cluster.folder.glob("*.log"))


def test_the_record_has_the_whole_of_a_long_order(cluster):
    reads = [word for number in range(200) for word in ("--read", f"^RESULTS({number})")]
    cluster.admin("rights", "agent", *reads, "--write", "^ORDERS")
    wait_for(lambda: any(what.endswith("write ^ORDERS") for _, what in record(cluster)), what="its end")


def test_an_agent_that_fills_the_lock_table_stops_only_itself(cluster):
    limit(cluster, "--write", "^TMP")
    python(cluster, f"""
        hoarders, calls = [], 0
        with pytest.raises(larch.LimitExceeded, match="the lock table is full"):
            while True:
                if calls % 19 == 0:
                    hoarders.append(larch.connect())
                calls += 1
                hoarders[-1].lock([("TMP", calls, number, "x" * 990) for number in range(1000)])
        clerk = larch.connect({cluster.environment(1)["LARCH_AGENT"]!r})
        assert clerk.try_lock([("PAT", number, "x" * 990) for number in range(1000)])
    """)
