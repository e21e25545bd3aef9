#!/usr/bin/env python3
"""Measures the share of a core that an agent uses while its clients do nothing."""

import argparse
import ctypes
import resource
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "process"))

from cluster import LARCH, Cluster  # noqa: E402


def cpu_seconds(pid: int) -> float:
    threads = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return sum(int(thread.read_text().split()[0]) for thread in threads) / 1e9


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clients", type=int, nargs="+", default=[0, 100, 300, 1000], help="rising counts")
    parser.add_argument("--seconds", type=float, default=10, help="for each count")
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    # Python's own client has one connection for all of a process's sessions.
    library = ctypes.CDLL(str(Path(LARCH).with_name("liblarch.so")))
    library.larch_client_open.restype = ctypes.c_void_p
    library.larch_session_open.argtypes = [ctypes.c_void_p, ctypes.c_int64]
    with tempfile.TemporaryDirectory(prefix="idle-") as folder:
        cluster = Cluster(Path(folder).resolve())
        try:
            agent = cluster.start().agents[0]
            for before, count in zip([0, *options.clients], options.clients):
                for _ in range(count - before):
                    library.larch_session_open(library.larch_client_open(agent.socket.encode()), -1)
                time.sleep(3)
                start = cpu_seconds(agent.pid)
                time.sleep(options.seconds)
                share = (cpu_seconds(agent.pid) - start) / options.seconds
                print(f"{count} clients: {share:.2%} of a core", flush=True)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
