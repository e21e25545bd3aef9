#!/usr/bin/env python3
"""Counts the records that many GT.M processes add to one file through eight agents, 2 ms from the servers.

Each add reads the header, locks it, makes three reads, locks the new record and makes two sets. It fills the
record in after unlocking the header. Build first: cmake --build build --target product peer-bench delay-relay
"""

import argparse
import contextlib
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from machines import BenchError, Machines, pinned, run
from systems import Larch, Programs

HERE = Path(__file__).resolve().parent
WARM_UP = 3  # Seconds.


def measure(cluster: Larch, processes: int, seconds: float, gtm_options: list[str]) -> float:
    larch = cluster.programs.larch
    sockets = sorted(cluster.folder.glob("agent-*.sock"))

    def ask(*words: str) -> str:
        return run([larch, *words, "--agent", sockets[0]])

    def added() -> int:
        return int(ask("get", "^ZBFILE(0)", "--default", "0"))

    for name in ["^ZBSTOP", "^ZBFILE"]:
        ask("kill", name)
    commands = []
    for socket in sockets:
        folder = Path(tempfile.mkdtemp(dir=cluster.folder))
        exports = run([larch, "gtm-env", "--agent", socket, *gtm_options, folder])
        mumps = f'{exports}cd {folder} && exec "$gtm_dist/mumps"'
        run(["sh", "-c", f'{mumps} "$0"', HERE / "adds.m"])
        commands.append(pinned(cluster.machines.cores.clients, ["sh", "-c", f"{mumps} -run adds"]))
    with contextlib.ExitStack() as stack:
        adders = []
        for number in range(processes):
            adders.append(stack.enter_context(subprocess.Popen(commands[number % len(commands)])))
            stack.callback(adders[-1].kill)
        time.sleep(WARM_UP + processes / 100)
        before, began = added(), time.monotonic()
        time.sleep(seconds)
        rate = (added() - before) / (time.monotonic() - began)
        ask("set", "^ZBSTOP", "1")
        if any(adder.wait(120) != 0 for adder in adders):
            raise BenchError("an M process failed")
    if ask("extract", "^ZBFILE").count('="field"') != added():
        raise BenchError("a record is missing")
    return rate


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `larch gtm-env`.")
    parser.add_argument("--build", type=Path, default=HERE.parent / "build")
    parser.add_argument("--processes", type=int, nargs="+", default=[4, 40, 300])
    parser.add_argument("--seconds", type=float, default=5)
    options, gtm_options = parser.parse_known_args()
    build = options.build.resolve()
    with tempfile.TemporaryDirectory() as folder, \
            contextlib.closing(Machines(Path(folder), build / "delay-relay")) as machines:
        cluster = Larch(machines, Programs(build, build / "larch", build / "peer-bench"))
        cluster.start_trip_servers()
        cluster.start()
        trip_ms = cluster.trip_ms()
        for processes in options.processes:
            rate = measure(cluster, processes, options.seconds, gtm_options)
            trips = 1000 / rate / trip_ms
            print(f"{processes} processes: {rate:.0f} adds/s, {trips:.2f} trips each", flush=True)


if __name__ == "__main__":
    try:
        main()
    except BenchError as error:
        sys.exit(f"gtm_adds.py: {error}")
