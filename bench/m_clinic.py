#!/usr/bin/env python3
"""Runs the M form of the clinic on a local file, on GT.M's own GT.CM, and on Larch in each of its ways.

Larch has three servers and one agent, with its defaults. The same relay delays every byte between machines
for all. Neither the local file nor GT.CM keeps a journal, so only Larch waits for a disk. GT.CM listens on
every interface with no authentication, so everything runs in a network namespace.
Build first: cmake --build build --target product peer-bench delay-relay
"""

import argparse
import contextlib
import json
import os
import re
import signal
import sys
import tempfile
from pathlib import Path

from machines import BenchError, Machines, pinned, run, wait_until
from systems import Larch, Programs, Report
from table import trips_a_call

WAYS = ["local", "gtcm", "library", "deferred"]
Environment = dict[str, str]


def enter_private_network() -> None:
    own = os.readlink("/proc/self/ns/net")
    if os.environ.setdefault("LARCH_OUTER_NETWORK", own) == own:
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv])
    run(["ip", "link", "set", "lo", "up"])


class Databases:
    """A local file, a GT.CM server with a file of its own, and a cluster."""
    def __init__(self, build: Path, servers: Path, delayed: bool, stack: contextlib.ExitStack):
        self.larch = build / "larch"
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))
        self.machines = Machines(self.folder, build / "delay-relay" if delayed else None)
        stack.callback(self.machines.close)
        self.socket = self.folder / "gtm.sock"
        self.files = {way: self._make_file(way) for way in ["local", "gtcm"]}
        self._gtcm = self.machines.ports()[0]
        self._start_gtcm(stack)
        self.cluster = Larch(self.machines, Programs(build, servers, build / "peer-bench"))
        self.cluster.start_trip_servers()
        self.cluster.start()
        self.machines.start(
            "gtm-agent", self.machines.cores.clients,
            [servers, "agent", "--config", self.cluster.config, "--socket", self.socket])
        wait_until("the agent", self.socket.stat)

    def environment(self, way: str) -> Environment:
        if way == "local":
            return self.files[way]
        if way == "gtcm":
            environment = self._without_larch("gtcm-client")
            environment["GTCM_0"] = f"[127.0.0.1]:{self._gtcm.public}"
            self._gde(environment, f"change -segment DEFAULT -file=0:{self.folder}/gtcm.dat")
            return environment
        return self._gtm_env(way, *["--defer-writes"] * (way == "deferred"))

    def _gtm_env(self, name: str, *options: object) -> Environment:
        exports = run([self.larch, "gtm-env", "--agent", self.socket, *options, self.folder / name])
        variables = run(["sh", "-c", exports + "env -0"]).split("\0")[:-1]
        return {**dict(text.split("=", 1) for text in variables), "gtm_tmp": str(self.folder)}

    def _without_larch(self, name: str, *options: object) -> Environment:
        return {**self._gtm_env(name, "--cluster", "0" * 16, *options), "LD_PRELOAD": ""}

    def _gde(self, environment: Environment, commands: str) -> None:
        run([f"{environment['gtm_dist']}/mumps", "-run", "GDE"], env=environment, input=commands + "\nexit\n")

    def _make_file(self, name: str) -> Environment:
        environment = self._without_larch(name, "--no-local")
        self._gde(
            environment, "change -segment DEFAULT -global_buffer_count=65536 -extension_count=10000 "
            f"-lock_space=4096 -file={self.folder}/{name}.dat\n"
            "change -region DEFAULT -key_size=255 -record_size=3800")
        run([f"{environment['gtm_dist']}/mupip", "create"], env=environment)
        return environment

    def _start_gtcm(self, stack: contextlib.ExitStack) -> None:
        environment, log = self.files["gtcm"], self.folder / "gtcm.log"
        server = [f"{environment['gtm_dist']}/gtcm_gnp_server", f"-service={self._gtcm.own}", f"-log={log}"]
        run(pinned(self.machines.cores.servers[0], server), env=environment, cwd=self.folder)

        def daemon() -> list[str]:
            return re.findall(r"pid : (\d+)", log.read_text())

        wait_until("GT.CM", daemon)
        stack.callback(os.kill, int(daemon()[0]), signal.SIGTERM)


def measure(databases: Databases, way: str, options: list[str]) -> Report:
    """Loads and checks by the quickest way to the same data."""
    def bench(*words: object, environment: Environment | None) -> None:
        command = ([databases.larch, "bench", *words, "--mumps"] if environment else
                   [databases.cluster.programs.larch, "bench", *words, "--agent", databases.socket])
        run(pinned(databases.machines.cores.clients, command), env=environment)

    result = databases.folder / "result.json"
    bench("clinic", *options, "--phase", "load", environment=databases.files.get(way))
    bench("clinic", *options, "--phase", "run", "--json", result, *databases.cluster.trip_servers,
          environment=databases.environment(way))
    bench("merge", result, environment=databases.files.get(way))
    report: Report = json.loads(result.read_text())
    return report


def row(way: str, report: Report) -> str:
    waits = report["waits"]
    cells = [f"{waits[name]['p50_ms']:.3g} / {waits[name]['p99_ms']:.3g}"
             for name in ["chart_in_m", "view", "open", "save"]]
    trips = f"{waits['save']['p50_trips']:.1f} / {waits['save']['p99_trips']:.1f}"
    return f"| {way} | {' | '.join(cells)} | {trips} | {trips_a_call(report):.2f} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `larch bench clinic`.")
    parser.add_argument("--build", type=Path, default=Path(__file__).resolve().parents[1] / "build")
    parser.add_argument("--servers", type=Path, help="another `larch` to run the servers and the agent")
    parser.add_argument("--ways", nargs="+", choices=WAYS, default=WAYS)
    parser.add_argument("--loopback", action="store_true", help="with no delay between machines")
    parser.add_argument("--runs", type=int, default=3)
    options, given = parser.parse_known_args()
    defaults = {"--sessions": "100", "--rate": "6000", "--think": "1", "--seconds": "20"}
    clinic = given + [word for pair in defaults.items() if pair[0] not in given for word in pair]
    enter_private_network()
    build = options.build.resolve()
    with contextlib.ExitStack() as stack:
        servers = (options.servers or build / "larch").resolve()
        databases = Databases(build, servers, not options.loopback, stack)
        print("| p50 / p99, ms | Chart, in M | View | Open | Save | Save, trips | p50 trips a call |\n|---|" +
              "---:|" * 6)
        for _ in range(options.runs):
            for way in options.ways:
                print(row(way, measure(databases, way, clinic)), flush=True)


if __name__ == "__main__":
    try:
        main()
    except BenchError as error:
        sys.exit(f"m_clinic.py: {error}")
