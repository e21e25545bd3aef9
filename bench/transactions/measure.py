#!/usr/bin/env python3
"""Runs transactions.cpp's workloads on three servers, with 2 ms between machines."""

import argparse
import contextlib
import sys
import tempfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent))

from machines import Machines, pinned, run  # noqa: E402
from systems import AGENTS, Larch, Programs  # noqa: E402

WORKLOADS = ["save", "save-recalling", "busy", "busy-64", "busy-committed-only", "busy-no-claims",
             "large-short", "large-long", "large-kills", "run", "run-timed", "adds", "adds-256",
             "adds-thinking"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="*", default=WORKLOADS, help=f"by default, {' '.join(WORKLOADS)}")
    parser.add_argument("--build", type=Path, default=HERE.parents[1] / "build")
    parser.add_argument("--agents", type=int, default=AGENTS)
    options = parser.parse_args()
    build = options.build.resolve()
    with (tempfile.TemporaryDirectory() as folder,
          contextlib.closing(Machines(Path(folder), build / "delay-relay")) as machines):
        cluster = Larch(machines, Programs(build, build / "larch", build / "peer-bench"))
        cluster.agent_count = options.agents
        cluster.start_trip_servers()
        cluster.start()
        print(f"A trip is {cluster.trip_ms():.2f} ms.")
        sockets = [cluster.socket(agent) for agent in range(options.agents)]
        for workload in options.workloads:
            command = pinned(machines.cores.clients, [build / "transactions_bench", workload, *sockets])
            print(f"{workload}: {run(command)}", end="", flush=True)


if __name__ == "__main__":
    main()
