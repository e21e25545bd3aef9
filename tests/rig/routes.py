"""Keeps agents from the leader of the moment, so that followers answer their reads."""

import collections
import contextlib
import time

from nemesis import both_ways

COUNTERS = ["drafts_accepted", "drafts_rejected"]


def send_through_followers(testbed, agents, done):
    """Runs until `done` is set. Returns how far the servers' counters rose, less what a crash took unseen."""
    counts, seen, shunned = collections.Counter(), {}, None
    with contextlib.ExitStack() as cut:
        while not done.is_set():
            status = testbed.status()
            for server in status["servers"]:
                for name in COUNTERS if server["counters"] else []:
                    total = server["counters"][f"{name}_total"]
                    counts[name] += max(0, total - seen.get((server["id"], name), total))
                    seen[server["id"], name] = total
            leader = [server for server in testbed.servers if server.id == status["leader"]]
            if leader and leader != shunned:
                cut.close()
                cut.enter_context(testbed.proxies.cut(both_ways(leader, agents)))
                shunned = leader
            time.sleep(0.2)
    return counts
