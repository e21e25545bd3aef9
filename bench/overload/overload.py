#!/usr/bin/env python3
"""Finds the load that a cluster on four cores can carry, offers three times that, and prints a table.

Each server has one core, and the agents share a fourth. Every run has a fresh cluster. Beside the load,
bystanders hold locks and make a few small calls. A failed call or an ended session stops the script.
"""

import argparse
import json
import os
import subprocess
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

AGENTS = 2
WARM_UP = 2


@dataclass
class Bed:
    build: Path
    port: int
    cores: list[int]  # The first four are the cluster's.
    seconds: float


@dataclass
class Outcome:
    rate: float
    refusals: int
    server_mb: int
    agent_mb: int
    bystander_ms: int
    doubts: int


Program = subprocess.Popen[bytes]  # Each prints JSON.


@dataclass
class Load:
    start: Callable[[Bed, str, list[str], float], list[Program]]  # Given the folder, the agents and the rate.
    first_rate: float
    cached: bool = True


@contextmanager
def cluster(bed: Bed, cached: bool) -> Iterator[tuple[str, Any]]:
    with tempfile.TemporaryDirectory() as folder:
        up = f"up --dir {folder} --port {bed.port} --agents {AGENTS} --memory 256MiB".split()
        up += [] if cached else ["--cache", "0"]
        with subprocess.Popen([bed.build / "larch", *up], stdout=subprocess.PIPE) as launcher:
            try:
                assert launcher.stdout and launcher.stdout.readline() == b"ready\n"
                manifest = json.loads(Path(folder, "cluster.json").read_text())
                for number, process in enumerate(manifest["servers"] + manifest["agents"]):
                    pin = ["taskset", "-apc", str(bed.cores[min(number, 3)]), str(process["pid"])]
                    subprocess.check_output(pin)
                yield folder, manifest
            finally:
                launcher.terminate()


def start(argv: list[Any], agent: str) -> Program:
    environment = {**os.environ, "LARCH_AGENT": agent}
    return subprocess.Popen([str(word) for word in argv], stdout=subprocess.PIPE, env=environment)


def flood(bed: Bed, agent: str, rate: float, words: str) -> Program:
    timing = ["--rate", rate, "--warm-up", WARM_UP, "--seconds", bed.seconds]
    return start([bed.build / "flood", *words.split(), *timing], agent)


def floods(words: str, bed: Bed, _: str, agents: list[str], rate: float) -> list[Program]:
    return [flood(bed, agent, rate / (2 * AGENTS), words) for agent in 2 * agents]


def clinic(bed: Bed, folder: str, agents: list[str], rate: float) -> list[Program]:
    words = f"bench clinic --dir {folder} --patients 5000 --think 0.01 --threads 4 --json".split()
    timing = ["--rate", rate, "--warm-up", WARM_UP, "--seconds", bed.seconds]
    subprocess.check_output([bed.build / "larch", *words, "--phase", "load"])
    return [start([bed.build / "larch", *words, "--phase", "run", *timing], agents[0])]


LOADS = {
    "clinic": Load(clinic, 330_000),
    "small-writes": Load(partial(floods, "writes --sessions 1000 --bytes 40"), 120_000),
    "large-writes": Load(partial(floods, "writes --sessions 100 --bytes 10000"), 7000),
    "pages": Load(partial(floods, "pages --sessions 1000 --depth 4"), 1200, cached=False),
    "cached-pages": Load(partial(floods, "pages --sessions 1000 --depth 4"), 2400),
}


def report_of(program: Program) -> Any:
    output = program.communicate()[0]
    if program.returncode != 0:
        raise SystemExit(f"{program.args!r} failed")
    return json.loads(output)


def peak_mb(processes: list[Any]) -> int:
    statuses = (Path(f"/proc/{process['pid']}/status").read_text() for process in processes)
    return max(int(status.split("VmHWM:")[1].split()[0]) for status in statuses) // 1000


def measure(bed: Bed, load: Load, rate: float) -> Outcome:
    with cluster(bed, load.cached) as (folder, manifest):
        agents = [agent["socket"] for agent in manifest["agents"]]
        programs = load.start(bed, folder, agents, rate)
        bystanders = [flood(bed, agents[0], 20, words) for words in ("writes --bytes 40", "gets")]
        reports = [report_of(program) for program in programs]
        watched = [report_of(program) for program in bystanders]
        status = report_of(start([bed.build / "larch", "status", "--dir", folder, "--json"], agents[0]))
        return Outcome(
            rate=sum(report.get("calls_per_s", 0) + report.get("requests_per_s", 0) for report in reports),
            refusals=sum(server["counters"]["refusals_total"] for server in status["servers"]),
            server_mb=peak_mb(manifest["servers"]),
            agent_mb=peak_mb(manifest["agents"]),
            bystander_ms=max(report["longest_wait_ms"] for report in watched),
            doubts=sum(report.get("doubts", 0) for report in reports + watched),
        )


def find_peak(bed: Bed, load: Load) -> float:
    """Raises the load until the cluster has twice fallen behind, and returns the most that it carried."""
    rate, peak, misses = load.first_rate, 0.0, 0
    while misses < 2:
        carried = measure(bed, load, rate).rate
        peak = max(peak, carried)
        misses += carried < 0.85 * rate
        rate *= 1.5
    return peak


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("loads", nargs="*", help=f"by default, all of: {', '.join(LOADS)}")
    parser.add_argument("--build", type=Path, default=Path(__file__).resolve().parents[2] / "build")
    parser.add_argument("--port", type=int, default=7500, help="the first of three")
    parser.add_argument("--seconds", type=float, default=15, help="of each run; more than a session's lease")
    parser.add_argument("--peak", type=float, help="instead of searching for it")
    options = parser.parse_args()
    bed = Bed(options.build.resolve(), options.port, sorted(os.sched_getaffinity(0)), options.seconds)
    if len(bed.cores) < 8:
        parser.error("this needs 8 cores")
    os.sched_setaffinity(0, bed.cores[4:])

    print("| Load | Offered/s | Carried/s | Of the peak | Leader's refusals | Server MB | Agent MB "
          "| Bystander's longest wait, ms | Leases in doubt |\n|---|" + "---:|" * 8)
    for name in options.loads or LOADS:
        load = LOADS[name]
        peak = options.peak or find_peak(bed, load)
        outcomes = {times: measure(bed, load, times * peak) for times in (1, 3)}
        best = max(peak, outcomes[1].rate)
        for times, found in outcomes.items():
            print(f"| {name}, {times}× | {times * peak:,.0f} | {found.rate:,.0f} | {found.rate / best:.0%} "
                  f"| {found.refusals:,} | {found.server_mb} | {found.agent_mb} | {found.bystander_ms:,} "
                  f"| {found.doubts} |", flush=True)


if __name__ == "__main__":
    main()
