#!/usr/bin/env python3
"""Times one real GT.M process reading charts 2 ms from its servers: from Larch, and from GT.M's own GT.CM.

Larch has three servers and an agent, with its defaults. The same relay delays every byte between machines for
both. GT.CM listens on every interface with no authentication, so all of it runs in a network namespace.
Build first: cmake --build build --target larch delay-relay
"""

import argparse
import contextlib
import os
import re
import shlex
import shutil
import signal
import socket
import statistics
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

from machines import BenchError, Machines, pinned, run, wait_until
from systems import Larch, Programs

HERE = Path(__file__).resolve().parent
PATIENTS = 10_000
GNP_PORT = 6330
Environment = dict[str, str]


@dataclass(frozen=True)
class Case:
    name: str
    entries: int
    locked: bool = False
    again: bool = False  # Reads the charts that the case before it read.


CASES = [
    Case("View, 275 requests, chart never read before", 8),
    Case("View, 275 requests, chart read before", 8, again=True),
    Case("Open, a lock and 275 requests, chart never read before", 8, locked=True),
    Case("View, 37 requests, chart never read before", 1),
]


def enter_private_network() -> None:
    own = os.readlink("/proc/self/ns/net")
    if os.environ.setdefault("LARCH_OUTER_NETWORK", own) == own:
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv])
    run(["ip", "link", "set", "lo", "up"])


def gtm_directory(larch: Path, folder: Path, port: int, database: str = "") -> Environment:
    printed = run([larch, "gtm-env", "--no-local", "--gnp", port, folder], env={})
    exports = dict(shlex.split(line)[-1].split("=", 1) for line in printed.splitlines())
    environment = {**os.environ, **exports, "gtm_tmp": str(folder)}
    environment["gtmroutines"] = f"{folder.parent} {exports['gtmroutines']}"
    if database:
        run([f"{exports['gtm_dist']}/mumps", "-run", "GDE"], env=environment, input=(
            f"change -segment DEFAULT -global_buffer_count=65536 -extension_count=10000 -file={database}\n"
            "change -region DEFAULT -key_size=255 -record_size=4080\nexit\n"))
    return environment


def start_gtcm(larch: Path, machines: Machines, port: int, stack: contextlib.ExitStack) -> None:
    """Also leaves its data in charts.zwr."""
    folder = machines.folder
    environment = gtm_directory(larch, folder / "gtcm", port, f"{folder}/charts.dat")
    for tool, *words in [("mupip", "create"), ("mumps", "-run", "load^charts", PATIENTS),
                         ("mupip", "extract", "-format=zwr", "charts.zwr"),
                         ("gtcm_gnp_server", f"-service={port}", f"-log={folder}/gtcm.log")]:
        run(pinned(machines.cores.servers[0], [f"{environment['gtm_dist']}/{tool}", *words]), env=environment,
            cwd=folder)

    def daemon() -> list[str]:
        return re.findall(r"pid : (\d+)", (folder / "gtcm.log").read_text())

    wait_until("GT.CM", daemon)
    stack.callback(os.kill, int(daemon()[0]), signal.SIGTERM)


def read_charts(machines: Machines, environment: Environment, first: int, count: int,
                case: Case) -> tuple[list[float], str]:
    """Returns each chart's milliseconds, and the checksum."""
    command = [
        f"{environment['gtm_dist']}/mumps", "-run", "run^charts", first, count, case.entries,
        int(case.locked)
    ]
    *times, checksum = run(pinned(machines.cores.clients, command), env=environment).split()
    return [int(time) / 1000 for time in times], checksum


def compare(machines: Machines, ours: Environment, theirs: Environment, charts: int, runs: int) -> None:
    first = 300
    read_charts(machines, ours, 0, first, CASES[0])  # A machine in service has the dictionary already.
    print("| Median / worst, ms | Run | GT.CM | Larch | Ratio of medians |\n|---|---|---:|---:|---:|")
    for number in range(1, runs + 1):
        for case in CASES:
            first += 0 if case.again else charts
            (peer, expected), (larch, seen) = (read_charts(machines, environment, first, charts, case)
                                               for environment in (theirs, ours))
            if seen != expected:
                raise BenchError("Larch and GT.CM returned different data")
            cells = [f"{statistics.median(times):.1f} / {max(times):.1f}" for times in (peer, larch)]
            ratio = statistics.median(peer) / statistics.median(larch)
            print(f"| {case.name} | {number} | {' | '.join(cells)} | {ratio:.0f} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=HERE.parent / "build")
    parser.add_argument("--charts", type=int, default=20, help="in each case of each run")
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    enter_private_network()
    build = options.build.resolve()
    larch = build / "larch"
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))
        shutil.copy(HERE / "charts.m", folder)
        machines = Machines(folder, build / "delay-relay")
        stack.callback(machines.close)
        gtcm = machines.ports()[0]
        start_gtcm(larch, machines, gtcm.own, stack)
        cluster = Larch(machines, Programs(build, larch, build))
        cluster.start()
        run([larch, "load", "--agent", folder / "agent-0.sock", folder / "charts.zwr"])
        machines.start(
            "gnp-agent", machines.cores.clients,
            [larch, "agent", "--config", cluster.config, "--socket", folder / "gnp.sock", "--gnp", GNP_PORT])
        wait_until("the agent", lambda: socket.create_connection(("127.0.0.1", GNP_PORT)))
        compare(machines, gtm_directory(larch, folder / "ours", GNP_PORT),
                gtm_directory(larch, folder / "theirs", gtcm.public, f"0:{folder}/charts.dat"),
                options.charts, options.runs)


if __name__ == "__main__":
    try:
        main()
    except BenchError as error:
        sys.exit(f"gtm_charts.py: {error}")
