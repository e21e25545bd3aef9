#!/usr/bin/env python3
"""Runs the M form of `larch bench clinic` on a local file, on GT.CM and on Larch, from one client machine.

Build first: cmake --build build --target product peer-bench delay-relay
"""

import argparse
import json
import sys
from pathlib import Path

from gtm_files import Environment
from m_databases import BUILD, WAYS_HELP, Database, Network, enter_private_network, started
from machines import LINK_MS, BenchError, pinned, run
from systems import Report
from table import trips_a_call


def measure(database: Database, generator: Path, options: list[str]) -> Report:
    """Loads and checks by the quickest way to the same data."""
    cluster = database.cluster

    def bench(*words: object, environment: Environment | None) -> None:
        command = ([generator, "bench", *words, "--mumps"] if environment else
                   [cluster.programs.larch, "bench", *words, "--agent", database.spare_socket])
        run(pinned(cluster.machines.cores.clients, command), env=environment)

    result, direct = cluster.folder / "result.json", database.file.environment if database.file else None
    bench("clinic", *options, "--phase", "load", environment=direct)
    bench("clinic", *options, "--phase", "run", "--json", result, *cluster.trip_servers,
          environment=database.environments[0])
    bench("merge", result, environment=direct)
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
    parser.add_argument("--build", type=Path, default=BUILD)
    parser.add_argument("--ways", nargs="+", default=["file", "gtcm", str(BUILD / "larch")], help=WAYS_HELP)
    parser.add_argument("--link-ms", type=int, default=LINK_MS, help="the round trip to the servers, or 0")
    parser.add_argument("--runs", type=int, default=3)
    options, given = parser.parse_known_args()
    defaults = {"--sessions": "100", "--rate": "6000", "--think": "1", "--seconds": "20"}
    clinic = given + [word for pair in defaults.items() if pair[0] not in given for word in pair]
    enter_private_network()
    print("| p50 / p99, ms | Chart, in M | View | Open | Save | Save, trips | p50 trips a call |\n|---|" +
          "---:|" * 6)
    for _ in range(options.runs):
        for way in options.ways:
            with started(way, Network(options.build, options.link_ms)) as database:
                print(row(way, measure(database, options.build.resolve() / "larch", clinic)), flush=True)


if __name__ == "__main__":
    try:
        main()
    except BenchError as error:
        sys.exit(f"m_clinic.py: {error}")
