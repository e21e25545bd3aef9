"""Agents whose files have other addresses for the servers than the cluster has."""

import contextlib
import os
import time
from pathlib import Path

from cluster import wait_for
from relay import Relay


def ports_dialled_by(process):
    files = set()
    for descriptor in Path(f"/proc/{process.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            files.add(os.readlink(descriptor))
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return {int(row[2][-4:], 16) for row in rows if f"socket:[{row[9]}]" in files}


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
    assert cluster.client("incr", "^N", "--timeout", 6, check=False), "the agent reaches no server"
