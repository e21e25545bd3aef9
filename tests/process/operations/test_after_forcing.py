"""What follows `larch member force-verified`: restarts, sessions, more forcings, and removed servers."""

import contextlib
import math
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from cluster import LARCH, Process, larch, wait_for
from relay import Relay
from test_last_resort import reboot

HOLDER = """
import larch
db = larch.connect(timeout=8)
assert db.lock(("PAT", 7))
for _ in range(2):
    print(db.increment(("N",)), flush=True)
    input()
try:
    db.unlock(("PAT", 7))
    print("unlocked")
except larch.Error as error:
    print(type(error).__name__)
"""

NUMBERS = """
import larch
with larch.connect() as db:
    print(db.lock(("PAT", 7)).fence, db.id)
"""


def python_environment(cluster):
    return {**cluster.environment(), "PYTHONPATH": str(Path(LARCH).parent / "python")}


def term_of(cluster, server):
    return wait_for(lambda: cluster.status()["servers"][server.id - 1].get("term"), what="its term")


def power_cut(cluster):
    for server in cluster.servers.values():
        server.kill()


def force(cluster, *servers):
    reboot(cluster, *servers)
    cluster.admin("member", "force-verified", "--yes")


@pytest.mark.parametrize("which", ["leader", "empty server"])
def test_a_forced_server_may_restart_while_the_empty_one_catches_up(cluster, which):
    kept, (wiped, _) = cluster.leader(), cluster.followers()
    nodes = "".join(f'^BULK({n})="{os.urandom(50_000).hex()}"\n' for n in range(60))
    cluster.client("load", "-", input="label\nZWR\n" + nodes)
    cluster.admin("verify")
    cluster.agents[0].stop()
    power_cut(cluster)
    shutil.rmtree(wiped.data)
    with contextlib.ExitStack() as stack:
        relays = []
        for server in (kept, wiped):
            port = cluster.port + server.id - 1
            text = re.sub(rf"address = .127.0.0.1:{port}.\n", rf'\g<0>listen = "127.0.0.1:{port + 3}"\n',
                          cluster.config.read_text())
            cluster.config.write_text(text)
            relays.append(stack.enter_context(contextlib.closing(Relay(port, port + 3, limit=500_000))))
        reboot(cluster, kept, wiped)
        # Not awaited: the leader may step down at the stall, before the command has seen it.
        argv = [LARCH, "member", "force-verified", "--yes", "--dir", cluster.folder]
        stack.callback(Process(argv, cluster.folder / "forcing.log").start().kill)
        wait_for(lambda: any(relay.has_stalled for relay in relays), what="the catching up")
        restarted = kept if which == "leader" else wiped
        restarted.kill()
        for relay in relays:
            relay.limit = math.inf
        restarted.start()
        term_of(cluster, restarted)
        cluster.admin("status", "--wait", 6, check=False)
        assert cluster.status()["leader"], "no leader"


def test_a_session_that_lost_a_write_in_a_forcing_can_unlock_or_is_ended(cluster):
    wiped, behind = cluster.followers()
    with subprocess.Popen([sys.executable, "-c", HOLDER], env=python_environment(cluster), text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        def next_step():
            print(file=holder.stdin, flush=True)
            return holder.stdout.readline().strip()

        try:
            assert holder.stdout.readline() == "1\n"
            cluster.admin("verify")
            behind.kill()
            assert next_step() == "2"
            power_cut(cluster)
            shutil.rmtree(wiped.data)
            force(cluster, wiped, behind)
            assert cluster.client("incr", "^N") == "2"  # The cluster works, and the write is lost.
            outcome = next_step()
        finally:
            holder.kill()
    assert outcome
    assert outcome in ("unlocked", "Expired"), outcome


def test_fences_and_session_ids_rise_beyond_those_that_a_forcing_lost(cluster):
    def fence_and_id():
        printed = subprocess.check_output([sys.executable, "-c", NUMBERS], env=python_environment(cluster),
                                          timeout=60)
        return [int(word) for word in printed.split()]

    wiped, behind = cluster.followers()
    cluster.admin("verify")
    behind.kill()
    cluster.admin("member", "transfer", wiped.id)
    lost_fence, lost_id = [fence_and_id() for _ in range(3)][-1]
    power_cut(cluster)
    shutil.rmtree(wiped.data)
    force(cluster, wiped, behind)
    fence, session = fence_and_id()
    assert fence > lost_fence and session > lost_id


def test_a_forcing_works_though_one_of_its_two_voters_has_entries_that_an_earlier_one_lost(cluster):
    one, two, three = cluster.servers.values()
    cluster.agents[0].stop()
    cluster.admin("member", "transfer", three.id)
    cluster.admin("verify")
    one.kill()
    two.kill()
    cluster.admin("member", "transfer", one.id, check=False)
    three.kill()
    force(cluster, one, two)
    cluster.await_sound()

    power_cut(cluster)
    force(cluster, one, three)
    cluster.await_sound()
    assert cluster.status()["servers"][2]["verified"]
    cluster.agents[0].start()
    assert cluster.client("incr", "^N") == "1"


def test_a_forcing_takes_a_term_beyond_that_of_a_forcing_that_it_missed(cluster):
    one, two, three = cluster.servers.values()
    cluster.agents[0].stop()
    cluster.admin("verify")
    power_cut(cluster)
    force(cluster, one, two)
    cluster.await_sound()

    power_cut(cluster)
    force(cluster, one, three)
    cluster.await_sound()
    for turn in range(8):  # More elections than the next forcing can need on a busy machine.
        cluster.admin("member", "transfer", (one, three)[turn % 2].id)
    reached = term_of(cluster, one)

    power_cut(cluster)
    shutil.rmtree(three.data)
    force(cluster, two, three)
    taken = term_of(cluster, two)
    assert taken > reached, f"it took term {taken}, and the missing server is in term {reached}"


def test_a_removed_server_is_not_forced_to_lead_when_no_disk_remembers_its_removal(cluster):
    one, two, removed = cluster.servers.values()
    cluster.admin("verify")
    two.stop()
    old_disk = shutil.copytree(two.data, cluster.folder / "old-disk")
    two.start()
    cluster.await_sound()
    cluster.client("set", "^A", "server 3 has the longer log")
    cluster.admin("verify")
    removed.kill()
    four = cluster.start_newcomer(4)
    cluster.admin("member", "replace", 3, 4)
    operators = cluster.folder / "operator.toml"
    tables = cluster.config.read_text().split("[[server]]")
    operators.write_text("[[server]]".join(each for each in tables if "id = 3\n" not in each))
    power_cut(cluster)
    shutil.rmtree(two.data)
    old_disk.rename(two.data)
    reboot(cluster, two, removed)

    refusal = larch("member", "force-verified", "--yes", "--config", operators, check=False)
    assert refusal.returncode == 1 and "may have missed their removal: 3." in refusal.stderr, refusal.stdout
    assert cluster.status()["leader"] is None

    removed.kill()
    one.start()
    four.start()
    assert cluster.leader() is not removed
