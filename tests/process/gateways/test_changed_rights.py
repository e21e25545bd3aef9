"""What was permitted once takes no effect after a change of rights, a renewal or a restore."""

import shutil
import time

import pytest

from cluster import LARCH, Cluster, Process, larch, wait_for
from test_rights import is_refused, limit, machine, python, record

GIVE = """
        import json, os, signal, threading, time
        def admin(*words):
            return subprocess.run([LARCH, *words, "--dir", "."], check=True, stdout=subprocess.PIPE).stdout
"""


@pytest.fixture
def restore(cluster, folder):
    restored = Cluster(folder / "restored", agents=2)

    def start():
        cluster.admin("backup", folder / "backups")
        done = larch("restore", "--from", folder / "backups", "--dir", restored.folder,
                     "--port", restored.port)
        return restored.start(), done.stdout

    yield start
    restored.stop()


def test_a_waiting_lock_call_is_denied_once_its_right_has_gone(cluster):
    limit(cluster, "--everything")
    python(cluster, GIVE + f"""
        holder = larch.connect({cluster.agents[1].socket!r})
        assert holder.lock(("PAT", 7))
        def withdraw():
            while b"waiting" not in admin("locks"):
                time.sleep(0.05)
            admin("rights", "agent-ward", "--read", "^LOG")
            holder.unlock(("PAT", 7))
        threading.Thread(target=withdraw).start()
        with pytest.raises(larch.Denied):
            assert db.lock(("PAT",), timeout=60)
    """)
    wait_for(lambda: ("agent-ward", "refused: lock ^PAT") in record(cluster))


def test_a_reader_gets_only_a_few_locks_of_job_numbers(cluster):
    limit(cluster, "--read", "^LOG")
    python(cluster, """
        jobs = [("$%LarchJob", 10_000_000 + n) for n in range(5)]
        for names in ([("$%LarchJob", "x" * 900)], jobs):
            with pytest.raises(larch.Denied):
                assert db.lock(names, timeout=0)
        assert db.lock(jobs[:4], timeout=0)
        with pytest.raises(larch.LimitExceeded):
            assert db.lock(jobs[4], timeout=0)
    """)


def test_rights_from_before_a_restore_only_narrow_a_new_certificate(cluster, restore):
    cluster.admin("rights", "agent-ward", "--unlisted", "--read", "all", "--write", "^PAT")
    restored, said = restore()
    assert said.count("agent-ward may do at most read all; write ^PAT, as") == 1
    limit(restored, "--write", "^PAT(7)", "--write", "^LOG")
    assert is_refused(restored, "get", "^PAT(8)")
    assert is_refused(restored, "set", "^LOG(1)", 1)
    restored.client("merge", "^PAT(7,1)", "^LOG")
    assert restored.listing("rights", "agent-ward") == {"agent-ward": "read ^LOG; write ^PAT(7)"}


def test_a_restored_server_that_starts_alone_knows_its_operators_limits(cluster, restore, folder):
    cluster.admin("rights", "admin-desk", "--unlisted", "--watch")
    restored, _ = restore()
    watcher = machine(restored, "operator", "desk")
    for server in restored.servers.values():
        server.stop()
    restored.servers[1].start()
    wait_for(lambda: restored.status()["servers"][0]["reachable"])
    copy = larch("backup", folder / "copy", "--allow-stale", "--config", watcher, check=False)
    assert "has no right" in copy.stderr


def test_a_certificate_keeps_its_limits_though_its_file_was_moved(cluster):
    def init(*words):
        done = larch("init", "--config", cluster.config, *words, check=False)
        return done.stdout + done.stderr

    certificates = cluster.folder / "certs"
    init("--agent", "ward", "--read-only")
    for again in (["--renew"], []):
        (certificates / "agent-ward.pem").unlink()
        assert "with other rights" in init("--agent", "ward", "--everything", *again)
        assert "agent-ward.pem\n  for 730 days, with the rights: read all" in init("--agent", "ward", *again)
    assert is_refused(limit(cluster), "kill", "^PAT")

    before = (certificates / "ca.pem").read_text()
    assert "its rights are unknown" in init("--renew", "--operator", "desk")
    assert (certificates / "ca.pem").read_text() == before
    assert "with the rights: watch" in init("--renew", "--operator", "desk", "--watch")


def test_an_installed_certificate_is_renewed_under_its_own_name(cluster):
    larch("init", "--config", cluster.config, "--agent", "ward")
    cluster.admin("rights", "agent-ward", "--read-only")
    shutil.move(cluster.folder / "certs" / "agent-ward.pem", cluster.folder / "certs" / "agent.pem")
    larch("init", "--config", cluster.config, "--renew")
    cluster.agents[0].restart()
    wait_for(cluster.agents[0].is_listening)
    assert is_refused(cluster, "kill", "^PAT")


def test_rights_with_any_bytes_are_given_and_listed(cluster):
    limit(cluster, "--read", '^SITE("Z"_$C(252))')
    assert cluster.client("data", '^SITE("Z"_$C(252))') == "0"
    assert cluster.listing("rights")["agent-ward"] == 'read ^SITE("Z"_$ZCH(252))'
    cluster.admin("rights", "agent-ward", "--write", "^SITE($C(233))")
    cluster.client("set", "^SITE($C(233))", 1)


def test_the_list_of_rights_may_be_longer_than_a_page(cluster):
    names = [f"agent-{number}" for number in range(130)]
    for name in names:
        cluster.admin("rights", name, "--unlisted", "--read-only")
    assert set(names) < set(cluster.listing("rights"))


def test_a_server_without_a_store_denies_no_reader_of_the_feed(cluster):
    limit(cluster, "--read", "^LOG")
    cluster.admin("rights", "agent-ward", "--read", "^PAT")
    rebuilt, other = cluster.followers()
    others = [other, cluster.leader()]
    reader = Process([LARCH, "changes", "^PAT", "--follow"], cluster.folder / "reader.log")
    try:
        reader.start(cluster.environment())
        wait_for(lambda: "Ada" in reader.log.read_text(), what="the reader")
        rebuilt.kill()
        shutil.rmtree(rebuilt.data)
        for server in others:  # So that the reader turns to it, and it gets no copy.
            server.pause()
        rebuilt.start()
        time.sleep(8)
        for server in others:
            server.resume()
        cluster.client("set", "^PAT(9)", "later", agent=1)
        wait_for(lambda: not reader.running or "later" in reader.log.read_text(), what="the reader")
        assert reader.running, reader.log.read_text()
    finally:
        reader.kill()
