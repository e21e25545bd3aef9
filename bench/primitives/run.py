#!/usr/bin/env python3
"""Prints a table of the microseconds that each primitive takes through each way in, one request at a time.

It starts three servers and an agent on this machine, and loads ^Chart(7,1..200,"note") and ^Big(1..100000),
each with a 40-byte value. A way in is a command. It finds the agent in $LARCH_AGENT or
$LARCH_OMI, and prints lines of a primitive's name, a tab, and its time: the median of seven rounds' means.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent))

from machines import Machines  # noqa: E402
from systems import Larch, Programs  # noqa: E402


def ways_in(build: Path) -> dict[str, list[str | Path]]:
    return {
        "C++": [build / "primitives_bench"],
        "Python": [sys.executable, HERE / "python_primitives.py"],
        "asyncio": [sys.executable, HERE / "python_primitives.py", "asyncio"],
        "GT.M": ["sh", HERE / "gtm_primitives.sh", "library"],
        "GT.M, file": ["sh", HERE / "gtm_primitives.sh", "file"],
        "OMI": [sys.executable, HERE / "omi_primitives.py"],
    }


@contextlib.contextmanager
def on_loopback(build: Path, folder: str, port: int, cached: bool) -> Iterator[str]:
    """Gives the agent's socket."""
    up = f"up --dir {folder} --port {port} --omi {port + 3}".split()
    up += [] if cached else ["--cache", "0"]
    with subprocess.Popen([build / "larch", *up], stdout=subprocess.PIPE) as cluster:
        try:
            assert cluster.stdout and cluster.stdout.readline() == b"ready\n"
            yield json.loads(Path(folder, "cluster.json").read_text())["agents"][0]["socket"]
        finally:
            cluster.terminate()


@contextlib.contextmanager
def apart(build: Path, folder: str) -> Iterator[str]:
    """The same, with 2 ms between machines."""
    with contextlib.closing(Machines(Path(folder), build / "delay-relay")) as machines:
        cluster = Larch(machines, Programs(build, build / "larch", build / "peer-bench"))
        cluster.start_trip_servers()
        cluster.start()
        os.sched_setaffinity(0, machines.cores.clients)
        print(f"A trip is {1000 * cluster.trip_ms():,.0f} µs.")
        yield str(cluster.socket(0))


def measure(build: Path, folder: str, agent: str, port: int,
            chosen: list[str]) -> dict[str, dict[str, float]]:
    environment = {
        **os.environ,
        "LARCH_AGENT": agent,
        "LARCH_OMI": str(port + 3),
        "PYTHONPATH": str(build / "python"),
        "PATH": f"{build}:{os.environ['PATH']}",
    }
    refs = [f'^Chart(7,{node},"note")' for node in range(1, 201)] + [f"^Big({n})" for n in range(1, 100_001)]
    extract = "".join(f'{ref}="{"v" * 40}"\n' for ref in refs)
    subprocess.check_output(["larch", "load", "-"], input=extract, text=True, env=environment)
    table = {}
    for way, command in ways_in(build).items():
        if not chosen or way in chosen:
            lines = subprocess.check_output(command, text=True, env=environment, cwd=folder).splitlines()
            table[way] = {name: float(time) for name, time in (line.split("\t") for line in lines)}
    return table


def print_table(table: dict[str, dict[str, float]]) -> None:
    def cell(time: float | None) -> str:
        return "" if time is None else f"{time:.2f}" if time < 10 else f"{time:,.0f}"

    print(f"| µs | {' | '.join(table)} |\n|---|{'---:|' * len(table)}")
    for name in dict.fromkeys(name for times in table.values() for name in times):
        print(f"| {name} | {' | '.join(cell(times.get(name)) for times in table.values())} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ways", nargs="*", help="the columns to measure; by default, all")
    parser.add_argument("--build", type=Path, default=HERE.parents[1] / "build")
    parser.add_argument("--port", type=int, default=7500, help="the first of four")
    where = parser.add_mutually_exclusive_group()
    where.add_argument("--no-cache", action="store_true", help="so that every read goes to a server")
    where.add_argument("--apart", action="store_true", help="2 ms from the servers; not for OMI")
    options = parser.parse_args()
    build, port = options.build.resolve(), options.port
    with tempfile.TemporaryDirectory() as folder:
        cluster = (apart(build, folder) if options.apart else
                   on_loopback(build, folder, port, not options.no_cache))
        with cluster as agent:
            print_table(measure(build, folder, agent, port, options.ways))


if __name__ == "__main__":
    main()
