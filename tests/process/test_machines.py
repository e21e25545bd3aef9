"""Servers on machines that are cloned, put back to snapshots, or filled up."""

import base64
import itertools
import os
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

from archiving import archiving
from cluster import LARCH, Process, wait_for
from known_issues import known_issue, promised
from test_disks import faulty_disk, restart_on_faulty_disk
from witnesses import copy_witness

REFUSED_SAVE = """
import larch, pytest
db, other = larch.connect(), larch.connect()
assert db.lock(("ORD",))
with pytest.raises(larch.Unavailable, match="nearly full"):
    db.set(("ORD", 3), "refused")
db.unlock(("ORD",))
assert other.lock(("ORD",), timeout=0) and other.get(("ORD", 1)) == b"kept"
"""


def start_clone(cluster, server, folder):
    """A copy of a server's disk, on what passes for another machine. The server must be stopped."""
    shutil.copytree(server.data, folder / "clone")
    text = cluster.config.read_text()
    text = re.sub(rf"(?m)^data = .*server-{server.id}.*$",
                  f'data = "{folder / "clone"}"\nlisten = "127.0.0.1:{cluster.port + 5}"', text)
    text = re.sub(r"(?m)^witness = .*$", f'witness = "{folder / "clone-witness"}"', text)
    config = cluster.config.with_name("clone.toml")
    config.write_text(re.sub(r"(?m)^metrics = .*$", "", text))
    return Process([LARCH, "server", "--config", config, "--id", server.id], folder / "clone.log").start()


def tries(cluster, *arguments):
    """Whether a data command is acknowledged within three seconds."""
    try:
        cluster.client(*arguments, timeout=3)
    except subprocess.TimeoutExpired:
        return False
    return True


def test_a_clone_at_another_address_counts_for_nothing(cluster, folder):
    leader, (cloned, other) = cluster.leader(), cluster.followers()
    cloned.stop()
    clone = start_clone(cluster, cloned, folder)
    try:
        wait_for(lambda: f"calls itself server {cloned.id}" in leader.log.read_text(), what="a warning")
        cluster.client("set", "^ORD(1)", "kept")
        other.stop()
        assert not tries(cluster, "set", "^ORD(2)", "on the leader and the clone alone")
        leader.kill()
        cloned.start()
        other.start()
        assert cluster.client("get", "^ORD(1)") == "kept"
        leader.start()
        cluster.await_sound()
        cluster.admin("verify")
    finally:
        clone.stop()


def test_a_member_can_be_moved_to_another_address(cluster):
    moved, stale = cluster.followers()
    address = f"127.0.0.1:{cluster.port + 5}"
    moved.stop()
    cluster.config.write_text(
        cluster.config.read_text().replace(f"127.0.0.1:{cluster.port + moved.id - 1}", address))
    moved.start()
    cluster.admin("member", "add", moved.id)
    cluster.await_sound()
    stale.kill()
    cluster.client("set", "^ORD(1)", "counted at the new address")


def test_a_server_stops_if_the_leader_lacks_what_it_saw_committed(cluster, folder):
    leader, (reverted, behind) = cluster.leader(), cluster.followers()
    behind.stop()
    reverted.stop()
    witness = next(cluster.folder.glob(f"witness/*-{reverted.id}.witness"))
    shutil.copytree(reverted.data, folder / "old")
    old_witness = copy_witness(witness, folder)
    reverted.start()
    for order in range(3):
        cluster.client("set", f"^ORD({order})", "acknowledged")
    leader.kill()
    reverted.kill()
    shutil.rmtree(reverted.data)
    shutil.copytree(folder / "old", reverted.data)
    copy_witness(old_witness, witness.parent)
    reverted.start()
    behind.start()
    cluster.client("set", "^OTHER", "history")

    for _ in range(2):
        leader.log.write_text("")
        leader.restart()
        wait_for(lambda: not leader.running, what="the old leader to stop")
        assert "lost acknowledged writes" in leader.log.read_text()


def test_a_server_whose_machine_stood_still_must_be_vouched_for_again(cluster, folder):
    leader, (reverted, behind) = cluster.leader(), cluster.followers()
    control = restart_on_faulty_disk(cluster, reverted)
    leader.kill()
    wait_for(lambda: cluster.leader() is not leader, what="another leader")
    behind.kill()
    control.symlink_to("leap:3600")
    wait_for(lambda: reverted.log.read_text().count("is listening") == 3, what="the server to start again")
    assert reverted.running and "stood still" in reverted.log.read_text()
    behind.start()
    wait_for(lambda: "an election needs all of them" in cluster.admin("status", check=False).stdout)
    assert cluster.status()["leader"] is None
    leader.start()
    cluster.await_sound()


def test_a_time_is_in_doubt_if_an_outage_may_hide_that_fast_clocks_were_put_right(cluster, folder):
    control = folder / "fault"
    for server in cluster.servers.values():
        server.stop()
        server.start(faulty_disk(control))
    with archiving(cluster, folder / "backups") as archiver:
        control.symlink_to("leap:12")
        wait_for(lambda: all("stood still" in server.log.read_text() for server in cluster.servers.values()))
        cluster.await_sound()
        cluster.client("set", "^ORD(1)", "aspirin")
        time.sleep(13)  # So that the clocks have not skipped the true time.
        cluster.client("set", "^ORD(2)", "saline")
        moment = archiver.catch_up()
        for server in cluster.servers.values():
            server.stop()
        time.sleep(12)
        for server in cluster.servers.values():
            server.start()
        archiver.catch_up()
    done = archiver.recover("^ORD", "--at", moment, check=False)
    assert done.returncode == 1 and "clocks jumped" in done.stderr, done.stdout


@known_issue("any one server's leap makes the last outage pass for a jump of all the clocks")
def test_one_clock_that_leaps_after_an_outage_puts_no_time_in_doubt(cluster, folder):
    with archiving(cluster, folder / "backups") as archiver:
        cluster.client("set", "^ORD(1)", "aspirin")
        moment = archiver.catch_up()
        time.sleep(1)
        cluster.client("set", "^ORD(2)", "saline")
        for server in cluster.servers.values():
            server.stop()
        time.sleep(5)
        for server in cluster.servers.values():
            server.start(faulty_disk(folder / f"fault-{server.id}"))
        cluster.await_sound()
        leaper = cluster.followers()[0]
        (folder / f"fault-{leaper.id}").symlink_to("leap:12")
        wait_for(lambda: "jumped ahead" in cluster.admin("history", "--admin").stdout)
        archiver.catch_up()
    promised(archiver.recover("^ORD", "--at", moment, check=False).returncode == 0)


def test_equal_disks_that_fill_refuse_growth_and_go_on_serving(cluster, folder):
    def resize(server, mebibytes):
        (folder / "fault").symlink_to(f"size:{mebibytes}:{server.data}")
        (folder / "fault").rename(cluster.folder / f"fault-{server.id}")

    def mebibytes_in(server, pattern):
        words = subprocess.run(["find", server.data, "-name", pattern, "-printf", "%s "], capture_output=True)
        return sum(map(int, words.stdout.split())) >> 20

    def run(*arguments):
        return subprocess.run([LARCH, *arguments], env=cluster.environment(), capture_output=True, text=True)

    def load(number):
        (folder / "part.zwr").write_text("".join(f'^BIG({number},{node})="{value}"\n' for node in range(100)))
        return run("load", folder / "part.zwr")

    value = base64.b64encode(os.urandom(30_000)).decode()
    for server in cluster.servers.values():
        restart_on_faulty_disk(cluster, server)
        resize(server, 512)
    cluster.client("set", "^ORD(1)", "kept")
    # Cutting the log makes room at first.
    numbers = itertools.count()
    refusal = wait_for(lambda: (error := load(next(numbers)).stderr).count("nearly full") and error, 300)
    wait_for(lambda: load(next(numbers)).returncode and mebibytes_in(cluster.servers[1], "*.sst") >= 110, 300)
    assert "did not apply" in refusal

    for server in cluster.servers.values():  # Something else eats into the reserve.
        resize(server, mebibytes_in(server, "*") + 80)
    for server in cluster.servers.values():
        assert server.running
        restart_on_faulty_disk(cluster, server)
    assert "nearly full" in run("set", "^ORD(2)", "new").stderr
    assert "nearly full" in cluster.admin("status", check=False).stdout
    subprocess.run([sys.executable, "-c", REFUSED_SAVE], check=True, timeout=120,
                   env={**cluster.environment(), "PYTHONPATH": str(Path(LARCH).with_name("python"))})
    cluster.client("kill", "^BIG")
    wait_for(lambda: run("set", "^ORD(2)", "new").returncode == 0, what="room")
    assert cluster.client("data", "^ORD(3)") == "0"
    cluster.admin("verify")
