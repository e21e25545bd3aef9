"""Far more is offered than a cluster can carry. bench/overload/overload.py measures the speed."""

import json
import subprocess
from pathlib import Path

from cluster import LARCH

SECONDS = 11  # More than a session's lease.
MOST_SERVER_MB = 700
MOST_AGENT_MB = 250


def peak_mb(process):
    return int(Path(f"/proc/{process.pid}/status").read_text().split("VmHWM:")[1].split()[0]) // 1000


def counter(cluster, name):
    return sum(server["counters"][name] for server in cluster.status()["servers"])


def start_flood(cluster, words, agent=0):
    argv = [Path(LARCH).with_name("flood"), *words.split(), "--warm-up", "0", "--seconds", str(SECONDS)]
    return subprocess.Popen(argv, stdout=subprocess.PIPE, env=cluster.environment(agent))


def finish(floods):
    """A flood fails if any call does, if a write applies out of turn, or if a session has expired."""
    outputs = [flood.communicate()[0] for flood in floods]
    assert [flood.returncode for flood in floods] == [0] * len(floods)
    assert all(json.loads(output)["calls_per_s"] > 0 for output in outputs)


def withstand(make_cluster, flood, agents=2):
    cluster = make_cluster(agents=agents, options=["--cache", "0"])
    bystanders = [start_flood(cluster, f"{kind} --rate 20 --bytes 40") for kind in ("writes", "gets")]
    finish([start_flood(cluster, flood, agent) for agent in range(agents)] + bystanders)
    assert counter(cluster, "expiries_total") == 0
    assert max(map(peak_mb, cluster.servers.values())) < MOST_SERVER_MB
    assert max(map(peak_mb, cluster.agents)) < MOST_AGENT_MB
    return cluster


def test_a_flood_of_writes_is_refused_retried_and_applied_once_and_no_session_expires(make_cluster):
    """On a busy machine the flood can arrive too slowly to fill the leader. Every try must be withstood."""
    for _ in range(6):
        # 256 MB at once. Two agents' links would hold most of that back from the leader.
        cluster = withstand(make_cluster, "writes --sessions 25 --depth 64 --bytes 20000", agents=8)
        refusals = counter(cluster, "refusals_total")
        if refusals > 0:
            break
        cluster.stop()
    assert refusals > 0


def test_a_flood_of_writes_through_two_agents_fits_in_their_memory_and_no_session_expires(make_cluster):
    withstand(make_cluster, "writes --sessions 100 --depth 64 --bytes 20000")  # 128 MB at once for each.


def test_a_gigabyte_of_pages_asked_for_at_once_fits_in_memory_and_no_session_expires(make_cluster):
    withstand(make_cluster, "pages --sessions 1000 --depth 2")
