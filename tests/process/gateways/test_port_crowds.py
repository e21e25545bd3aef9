"""More connections to a port than the agent has descriptors."""

import os
import resource

from cluster import wait_for

FILES = 128


def test_a_crowd_on_a_port_leaves_the_agent_descriptors_for_itself(cluster, omi, dial):
    agent = cluster.agents[0]
    resource.prlimit(agent.pid, resource.RLIMIT_NOFILE, (FILES, FILES))
    for _ in range(FILES):
        dial()
    wait_for(lambda: "near its limit" in agent.log.read_text(), what="a refusal")
    assert len(os.listdir(f"/proc/{agent.pid}/fd")) < FILES * 7 // 8
    omi.set(["^A"], "served")
    assert omi.get(["^A"]) == b"served"


def test_a_crowd_on_a_port_leaves_room_on_the_agents_socket(cluster, dial):
    agent = cluster.agents[0]
    resource.prlimit(agent.pid, resource.RLIMIT_NOFILE, (2 * FILES, 2 * FILES))
    crowd = [dial() for _ in range(2 * FILES)]
    assert crowd[-1].closed_by_server()
    assert cluster.client("data", "^A") == "0"
