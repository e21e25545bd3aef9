"""Keeps agents from the leader of the moment, so that followers answer their reads."""

import contextlib
import time

from counters import Rise
from nemesis import both_ways


def send_through_followers(testbed, agents, done):
    """Runs until `done` is set. Returns how many reads they answered, and how many they doubted."""
    rise, shunned = Rise("steward_answers", "steward_doubts"), None
    with contextlib.ExitStack() as cut:
        while not done.is_set():
            status = testbed.status()
            rise.note(status)
            leader = [server for server in testbed.servers if server.id == status["leader"]]
            if leader and leader != shunned:
                cut.close()
                cut.enter_context(testbed.proxies.cut(both_ways(leader, agents)))
                shunned = leader
            time.sleep(0.2)
    return rise.counts
