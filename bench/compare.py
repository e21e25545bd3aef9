#!/usr/bin/env python3
"""Runs Larch, two older versions and the peers in turn on the same cores, and prints the comparison.

journal/benchmark-methods.md describes the method.
"""

import argparse
import contextlib
import json
import resource
import signal
import sys
import tempfile
from pathlib import Path
from typing import Any, Iterator

import install
import table
from experiments import OLD_BUILDS, ROWS, Experiments, Row
from machines import BenchError, Machines, relay_round_trip_ms
from systems import PEERS, Larch, Programs

FIRST_VERSION = "09bc493"  # The first that worked. It has no cache.
LAST_RELEASE = "a1e6f0eb"  # 0.7.0


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--rows", nargs="+", choices=list(ROWS), default=list(ROWS), help="what to measure")
    parser.add_argument("--peers", nargs="*", choices=list(PEERS), help="by default, the best at each row")
    parser.add_argument("--larch", help="a binary or git ref, or `none`; by default this tree is built")
    parser.add_argument("--release", default=LAST_RELEASE, help="a binary or git ref, or `none`")
    parser.add_argument("--baseline", default=FIRST_VERSION, help="a binary or git ref, or `none`")
    parser.add_argument("--repeats", type=int, choices=range(1, 10), default=3,
                        help="runs behind each figure")
    parser.add_argument("--seconds", type=float, default=1.5, help="of each run; four times that for `waits`")
    parser.add_argument("--patients", type=int, default=10_000, help="in the clinic")
    parser.add_argument("--mixes", nargs="+", type=int, default=[1, 2, 3], help="seeds, for the row `mixes`")
    parser.add_argument("--tools", type=Path, default=Path("/var/tmp/larch-bench"),
                        help="where the peers are unpacked, and where every system keeps its data")
    parser.add_argument("--json", type=Path, default=Path("build/comparison.json"), help="gets every run")
    return parser.parse_args()


def rows_for(name: str, arguments: argparse.Namespace) -> list[str]:
    def wanted(row: Row) -> bool:
        if name not in PEERS:
            return name in row.builds
        return bool(row.peers) and name in (row.peers if arguments.peers is None else arguments.peers)

    return [row for row in ROWS if row in arguments.rows and wanted(ROWS[row])]


def without_histograms(value: Any) -> Any:
    if isinstance(value, dict):
        return {
            key: without_histograms(inner)
            for key, inner in value.items() if not key.startswith("histogram")
        }
    return [without_histograms(inner) for inner in value] if isinstance(value, list) else value


class Comparison:
    def __init__(self, arguments: argparse.Namespace):
        self.arguments = arguments
        self.tools = arguments.tools.resolve()
        self.tools.mkdir(parents=True, exist_ok=True)
        self.build = install.build(install.REPOSITORY, "larch", "peer-bench", "delay-relay")
        chosen = {
            "larch": arguments.larch or str(self.build / "larch"),
            "release": arguments.release,
            "baseline": arguments.baseline
        }
        self.builds = {
            name: install.larch_of(self.tools, ref)
            for name, ref in chosen.items() if ref != "none"
        }
        self.results: table.Results = {}
        self.failures: list[str] = []

    @contextlib.contextmanager
    def fresh_machines(self, delayed: bool) -> Iterator[Machines]:
        with tempfile.TemporaryDirectory(dir=self.tools) as folder:
            with contextlib.closing(Machines(Path(folder),
                                             self.build / "delay-relay" if delayed else None)) as machines:
                yield machines

    @contextlib.contextmanager
    def noting_failure(self, what: str) -> Iterator[None]:
        try:
            yield
        except BenchError as error:
            self.failures.append(f"FAILED: {what}: {error}")
            print(self.failures[-1], file=sys.stderr)

    def measure(self, name: str, rows: list[str], machines: Machines) -> None:
        programs = Programs(self.tools, self.builds.get(name, Path()), self.build / "peer-bench")
        with contextlib.closing(PEERS.get(name, Larch)(machines, programs)) as system:
            if machines.delayed and name not in OLD_BUILDS:  # Elsewhere all must have the same load.
                system.start_trip_servers()
            system.start()
            experiments = Experiments(name, system, self.results.setdefault(name, {}), self.arguments.repeats,
                                      self.arguments.seconds, self.arguments.patients, self.arguments.mixes)
            loaded = None
            for row in rows:
                load = ROWS[row].load
                if load and load != loaded:
                    load(experiments)
                    loaded = load
                with self.noting_failure(f"{name}, {row}"):
                    ROWS[row].measure(experiments)
            if isinstance(system, Larch) and loaded == Experiments.load_clinic:
                system.check()

    def run(self) -> None:
        for delayed in (False, True):
            for name in [*self.builds, *PEERS]:
                rows = [row for row in rows_for(name, self.arguments) if ROWS[row].delayed == delayed]
                if rows:
                    with self.noting_failure(name), self.fresh_machines(delayed) as machines:
                        self.measure(name, rows, machines)
                    self.arguments.json.write_text(json.dumps(without_histograms(self.results)))
        print(table.markdown(self.results))
        if "waits" in self.arguments.rows:
            with self.fresh_machines(True) as machines:
                print(f"\nA round trip through the relay took {relay_round_trip_ms(machines):.2f} ms.")
        for failure in self.failures:
            print(failure[:300])


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    try:
        comparison = Comparison(arguments)
        comparison.run()
    except (BenchError, OSError) as error:
        print(f"compare.py: {error}", file=sys.stderr)
        return 1
    except KeyboardInterrupt:
        return 130
    return 1 if comparison.failures else 0


if __name__ == "__main__":
    sys.exit(main())
