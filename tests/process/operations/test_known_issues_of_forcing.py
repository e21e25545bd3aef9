"""What still goes wrong after `larch member force-verified`, or after members move."""

import contextlib
import math
import os
import re
import select
import shutil
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

from cluster import LARCH, Process, wait_for
from known_issues import known_issue, promised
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


class Relay:
    """Passes connections from one port to another. Each stalls once it has carried `limit` bytes."""

    def __init__(self, port, target, limit=math.inf):
        self.limit = limit
        self.has_stalled = False
        self._is_open = True
        self._listener = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self._accept, args=[target], daemon=True).start()

    def close(self):
        self._is_open = False
        self._listener.shutdown(socket.SHUT_RDWR)

    def _accept(self, target):
        with contextlib.suppress(OSError), self._listener:
            while True:
                near = self._listener.accept()[0]
                threading.Thread(target=self._carry, args=[near, target], daemon=True).start()

    def _carry(self, near, target):
        carried = 0
        with contextlib.suppress(OSError), near, socket.create_connection(("127.0.0.1", target)) as far:
            while self._is_open:
                if carried > self.limit:
                    self.has_stalled = True
                    time.sleep(0.05)
                    continue
                for source in select.select([near, far], [], [], 0.05)[0]:
                    data = source.recv(1 << 16)
                    if not data or not self._is_open:
                        return
                    carried += len(data)
                    (near if source is far else far).sendall(data)


def ports_dialled_by(process):
    files = set()
    for descriptor in Path(f"/proc/{process.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            files.add(os.readlink(descriptor))
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return {int(row[2][-4:], 16) for row in rows if f"socket:[{row[9]}]" in files}


def term_of(cluster, server):
    return wait_for(lambda: cluster.status()["servers"][server.id - 1].get("term"), what="its term")


def power_cut(cluster):
    for server in cluster.servers.values():
        server.kill()


def force(cluster, *servers):
    reboot(cluster, *servers)
    cluster.admin("member", "force-verified", "--yes")


@known_issue("A forcing is forgotten once there is a leader, though the empty server can't yet vote")
def test_a_forced_leader_may_restart_while_the_empty_server_catches_up(cluster):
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
        kept.kill()
        for relay in relays:
            relay.limit = math.inf
        kept.start()
        term_of(cluster, kept)
        cluster.admin("status", "--wait", 6, check=False)
        promised(cluster.status()["leader"], "no leader")


@known_issue("A session whose last write was lost in a forcing gets no answers, and is not ended")
def test_a_session_that_lost_a_write_in_a_forcing_can_unlock_or_is_ended(cluster):
    wiped, behind = cluster.followers()
    environment = {**cluster.environment(), "PYTHONPATH": str(Path(LARCH).parent / "python")}
    with subprocess.Popen([sys.executable, "-c", HOLDER], env=environment, text=True,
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
    promised(outcome in ("unlocked", "Expired"), outcome)


@known_issue("For a million seconds after a forcing, the clock doesn't tell later forcings apart")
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
    promised(taken > reached, f"it took term {taken}, and the missing server is in term {reached}")


@known_issue("An agent never dials a member's address if one in its file once led to that member")
def test_an_agent_dials_the_members_addresses_when_those_in_its_file_are_dead(cluster):
    agent = cluster.agents[0]
    aliases = {cluster.port + n: cluster.port + n + 3 for n in range(3)}
    text = cluster.config.read_text()
    with contextlib.ExitStack() as relays:
        for port, alias in aliases.items():
            relays.enter_context(contextlib.closing(Relay(alias, port)))
            text = text.replace(f"127.0.0.1:{port}", f"127.0.0.1:{alias}")
        (cluster.folder / "aliases.toml").write_text(text)
        agent.argv = [word.replace("larch.toml", "aliases.toml") for word in agent.argv]

        def settles_on_the_aliases():
            agent.restart()
            wait_for(lambda: cluster.client("incr", "^N", check=False), what="the agent")
            time.sleep(4.5)  # By then it has dialled past any alias at which it has not found its server.
            return ports_dialled_by(agent) == set(aliases.values())

        wait_for(settles_on_the_aliases, what="an agent that uses only its file's addresses")
    cluster.leader()
    promised(cluster.client("incr", "^N", "--timeout", 6, check=False), "the agent reaches no server")
