#!/usr/bin/env python3
"""Compares builds of Larch at fixed loads, on the machines of compare.py with no added delay.

A virtual machine's speed drifts by a third within minutes. So all the clusters stay up, and short trials go
round them in random order. Each case is the arguments of one `larch bench`, such as 'mix --sessions 400'.
"""

import argparse
import contextlib
import random
import shlex
import statistics
import sys
import tempfile
from pathlib import Path

from experiments import p99
from machines import BenchError, Machines
from systems import Larch, Programs, Report
from table import number


def cell(reports: list[Report]) -> str:
    rate = statistics.median(report["requests_per_s"] for report in reports)
    return f"{number(rate / 1000)} / {number(statistics.median(map(p99, reports)))}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--builds", nargs="+", type=Path, required=True, help="their `larch` programs")
    parser.add_argument("--cases", nargs="+", required=True)
    parser.add_argument("--rounds", type=int, default=3)
    given = parser.parse_args()
    with contextlib.ExitStack() as stack:
        clusters = []
        for larch in given.builds:
            folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
            clusters.append(Larch(Machines(folder, None), Programs(folder, larch.resolve(), Path())))
            stack.callback(clusters[-1].close)
            clusters[-1].start()
        print(f"| Medians: thousand requests/s / p99 ms | {' | '.join(map(str, given.builds))} |")
        print("|---|" + "---:|" * len(clusters))
        loaded = set()
        for case in given.cases:
            workload, *options = shlex.split(case)
            for cluster in [] if workload in loaded else clusters:
                cluster.load(workload, *options)
            loaded.add(workload)
            runs: dict[Larch, list[Report]] = {cluster: [] for cluster in clusters}
            for _ in range(given.rounds):
                for cluster in random.sample(clusters, len(clusters)):
                    runs[cluster].append(cluster.measure(workload, *options, "--warm-up=0.5", "--seconds=1"))
            print(f"| {case} | {' | '.join(map(cell, runs.values()))} |", flush=True)


if __name__ == "__main__":
    try:
        main()
    except BenchError as error:
        sys.exit(f"interleave.py: {error}")
