"""Far more is offered than a cluster can carry. bench/overload/overload.py measures the speed."""

import json
import subprocess
from pathlib import Path

import pytest

from cluster import LARCH, wait_for
from test_disks import faulty_disk

SECONDS = 11  # More than a session's lease.
MOST_SERVER_MB = 700
MOST_AGENT_MB = 250
UNCACHED = ["--cache", "0"]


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


def withstand(cluster, flood, meanwhile=lambda floods: None):
    bystanders = [start_flood(cluster, f"{kind} --rate 20 --bytes 40") for kind in ("writes", "gets")]
    floods = [start_flood(cluster, flood, agent) for agent in range(len(cluster.agents))]
    meanwhile(floods)
    finish(floods + bystanders)
    assert counter(cluster, "expired_sessions") == 0
    assert max(map(peak_mb, cluster.servers.values())) < MOST_SERVER_MB
    assert max(map(peak_mb, cluster.agents)) < MOST_AGENT_MB


def test_a_flood_of_writes_is_refused_retried_and_applied_once_and_no_session_expires(make_cluster, folder):
    """Quick disks can keep up with the agents' links, so they are slow until the leader has had to refuse."""
    control = folder / "fault"
    cluster = make_cluster(agents=2, options=UNCACHED, env=faulty_disk(control))
    control.symlink_to(f"slow:{cluster.folder}")

    def await_refusal(floods):
        wait_for(lambda: counter(cluster, "refusals_total") or floods[0].poll() is not None)
        control.unlink()

    withstand(cluster, "writes --sessions 100 --depth 64 --bytes 20000", await_refusal)  # 256 MB at once.
    assert counter(cluster, "refusals_total") > 0


@pytest.mark.parametrize("agents", [2, 8])
def test_a_flood_of_writes_onto_quick_disks_fits_in_memory_and_no_session_expires(make_cluster, agents):
    withstand(make_cluster(agents=agents, options=UNCACHED),
              f"writes --sessions {200 // agents} --depth 64 --bytes 20000")


def test_a_gigabyte_of_pages_asked_for_at_once_fits_in_memory_and_no_session_expires(make_cluster):
    withstand(make_cluster(agents=2, options=UNCACHED), "pages --sessions 1000 --depth 2")
