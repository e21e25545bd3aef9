"""No process of Larch's can dump core, whatever collector the kernel would pipe it to."""

import os
import subprocess
from pathlib import Path

from cluster import LARCH, wait_for

NOBODY = 65534


def may_dump(pid):
    """The kernel gives the /proc files of a process that may not to root's group."""
    return Path(f"/proc/{pid}/status").stat().st_gid != 0


def test_no_core_is_dumped(cluster):
    group = os.getegid() or NOBODY
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, group=group) as control:
        wait_for(lambda: may_dump(control.pid), what="an ordinary program to be dumpable")

    socket = cluster.folder / "second.sock"
    words = [LARCH, "agent", "--config", cluster.config, "--socket", socket]
    with subprocess.Popen(words, group=group) as agent:
        try:
            wait_for(socket.exists, what="the agent")
            assert not may_dump(agent.pid)
        finally:
            agent.kill()
