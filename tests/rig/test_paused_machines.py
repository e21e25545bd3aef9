"""A hypervisor pauses a machine, and its boot clock, or every clock, fails to count the time."""

import contextlib
import os
import subprocess
import sys
import time
from signal import SIGCONT, SIGSTOP

import pytest

from cluster import Cluster, wait_for
from guests import Guest
from testbed import BUILD

# Evaluates each line of its input, and prints the result or the name of the error.
PROGRAM = """
import larch, sys
db = larch.connect(timeout=None)
for line in sys.stdin:
    try:
        print(eval(line), flush=True)
    except larch.Error as error:
        print(type(error).__name__, flush=True)
"""
DOSE = '("PAT", 1, "dose")'


class Program:
    def __init__(self, environment, cleanup):
        self.process = cleanup.enter_context(subprocess.Popen(
            [sys.executable, "-c", PROGRAM], env={**environment, "PYTHONPATH": str(BUILD / "python")},
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        cleanup.callback(self.process.kill)

    def send(self, line):
        print(line, file=self.process.stdin, flush=True)

    def answer(self):
        return self.process.stdout.readline().strip()

    def ask(self, line):
        self.send(line)
        return self.answer()

    def pause(self):
        self.process.send_signal(SIGSTOP)

    def resume(self):
        self.process.send_signal(SIGCONT)

    @property
    def pid(self):
        return self.process.pid


@pytest.fixture
def scene(tmp_path_factory):
    folder = tmp_path_factory.mktemp("rig")
    cluster = Cluster(folder / "cluster", agents=2)
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(cluster.stop)
        yield cluster.start(), Guest(folder / "clocks"), cleanup
    cluster.check_logs()


def lose_the_lock_in_a_pause(scene, wall_clock_stops):
    """Returns a program that held a chart's lock and a copy of it, its agent, still paused, and the heir."""
    cluster, guest, cleanup = scene
    agent = cluster.agents[0]
    agent.stop()
    agent.start({**os.environ, **guest.environment})
    sleeper = Program({**cluster.environment(0), **guest.environment}, cleanup)
    heir = Program(cluster.environment(1), cleanup)
    sleeper.ask(f'db.lock(("PAT", 1)), db.set({DOSE}, "old"), [db.get({DOSE}) for _ in range(100)]')
    with guest.paused([sleeper, agent], wall_clock_stops):
        assert heir.ask('db.lock(("PAT", 1)).after_expiry') == "True"
        heir.ask(f'db.set({DOSE}, "new")')
    return sleeper, agent, heir


def test_a_client_goes_by_the_wall_clock_if_only_that_shows_the_pause(scene):
    sleeper, agent, _ = lose_the_lock_in_a_pause(scene, wall_clock_stops=False)
    sleeper.resume()
    assert sleeper.ask("db.state") == "in_doubt"
    sleeper.send(f"db.get({DOSE})")
    agent.resume()
    assert sleeper.answer() == "Expired"
    wait_for(lambda: "the wall clock jumped" in agent.log.read_text(), what="the agent to notice")


def test_writes_stay_fenced_though_no_clock_shows_the_pause(scene):
    sleeper, agent, heir = lose_the_lock_in_a_pause(scene, wall_clock_stops=True)
    sleeper.resume()
    assert sleeper.ask("db.state") == "live"
    sleeper.send(f'db.set({DOSE}, "late")')
    agent.resume()
    assert sleeper.answer() == "Expired"
    assert sleeper.ask(f"db.increment({DOSE})") == "Expired"
    assert heir.ask(f"db.get({DOSE})") == "b'new'"


@pytest.mark.parametrize("wall_clock_stops", [False, True])
def test_a_leader_that_wakes_from_a_pause_acknowledges_no_write_by_itself(scene, wall_clock_stops):
    cluster, guest, cleanup = scene
    zombie = cluster.followers()[0]
    zombie.stop()
    zombie.start({**os.environ, **guest.environment})
    cluster.await_sound()
    cluster.admin("member", "transfer", zombie.id)
    agent = cluster.agents[0]
    near, far = (Program(cluster.environment(number), cleanup) for number in range(2))
    assert near.ask(f"db.increment({DOSE})") == "1"
    agent.pause()
    with guest.paused([zombie], wall_clock_stops):
        assert far.ask(f"db.increment({DOSE})") == "2"
        others = [server for server in cluster.servers.values() if server is not zombie]
        for server in others:
            server.pause()
        near.send(f"db.increment({DOSE})")
    zombie.resume()
    agent.resume()
    time.sleep(0.3)
    for server in others:
        server.resume()
    assert near.answer() == "3"
    assert ("the wall clock jumped" in zombie.log.read_text()) != wall_clock_stops
