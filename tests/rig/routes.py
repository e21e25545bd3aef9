"""Keeps agents from the leader of the moment, so that followers relay their calls and send their news."""

import contextlib
import time

from counters import Rise
from nemesis import both_ways


def send_through_followers(testbed, agents, done):
    """Runs until `done` is set. Counts the relayed agents, and the reads that took no lease."""
    rise, shunned, relayed = Rise("unleased_answers"), None, 0
    with contextlib.ExitStack() as cut:
        while not done.is_set():
            status = testbed.status()
            rise.note(status)
            relayed = max(relayed, *((server["counters"] or {}).get("relayed_agents", 0)
                                     for server in status["servers"]))
            leader = [server for server in testbed.servers if server.id == status["leader"]]
            if leader and leader != shunned:
                cut.close()
                cut.enter_context(testbed.proxies.cut(both_ways(leader, agents)))
                shunned = leader
            time.sleep(0.2)
    return {**rise.counts, "relayed_agents": relayed}
