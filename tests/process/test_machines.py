"""Servers on machines that are cloned, put back to snapshots, or filled up."""

import base64
import os
import re
import shutil
import subprocess
from pathlib import Path

from cluster import LARCH, Process, wait_for
from test_disks import restart_on_faulty_disk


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
    old_witness = witness.read_bytes()
    reverted.start()
    for order in range(3):
        cluster.client("set", f"^ORD({order})", "acknowledged")
    leader.kill()
    reverted.kill()
    shutil.rmtree(reverted.data)
    shutil.copytree(folder / "old", reverted.data)
    witness.write_bytes(old_witness)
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


def test_equal_disks_that_fill_refuse_growth_and_go_on_serving(cluster, folder):
    for server in cluster.servers.values():
        restart_on_faulty_disk(cluster, server).symlink_to(f"size:256:{server.data}")

    def load(number):
        lines = (f'^BIG({number},{node})="{base64.b64encode(os.urandom(30_000)).decode()}"\n'
                 for node in range(100))
        (folder / "part.zwr").write_text("".join(lines))
        return subprocess.run([LARCH, "load", folder / "part.zwr"], env=cluster.environment(),
                              capture_output=True, text=True, timeout=120)

    def can_grow():
        return subprocess.run([LARCH, "set", "^ORD(2)", "new"], env=cluster.environment()).returncode == 0

    cluster.client("set", "^ORD(1)", "kept")
    refused = next(done for done in map(load, range(100)) if done.returncode != 0)
    assert "nearly full" in refused.stderr
    for server in cluster.servers.values():  # A start needs room too.
        control = cluster.folder / f"fault-{server.id}"
        assert server.running
        server.kill()
        server.start({**os.environ, "LD_PRELOAD": str(Path(LARCH).with_name("libdisk_faults.so")),
                      "LARCH_DISK_FAULT": str(control)})
        cluster.await_sound()
    for server in cluster.servers.values():  # Something else takes room, so that only a kill can help.
        control = cluster.folder / f"fault-{server.id}"
        stored = sum(table.stat().st_size for table in server.data.glob("store-*/*.sst")) >> 20
        control.unlink()
        control.symlink_to(f"size:{min(256, 2 * stored + 110)}:{server.data}")
    wait_for(lambda: not can_grow(), what="a refusal")
    assert "nearly full" in cluster.admin("status", check=False).stdout
    script = 'lock +^ORD\nset ^ORD(3)=1\nlock -^ORD\nwrite ^ORD(1)\n'
    output = cluster.client("shell", check=False, input=script)
    assert "kept" in output
    cluster.client("kill", "^BIG")
    wait_for(can_grow, what="room")
    assert cluster.client("data", "^ORD(3)") == "0"
    cluster.admin("verify")
