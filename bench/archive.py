#!/usr/bin/env python3
"""Measures the log's archive under the clinic: its size, lag and cost to a save, and the replay's speed."""

import argparse
import json
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "process"))

from archiving import archiving  # noqa: E402
from cluster import Cluster  # noqa: E402

DAY = 86400


def run_clinic(cluster: Cluster, options: argparse.Namespace) -> tuple[dict[str, Any], int]:
    """Returns the clinic's report, and the archive's greatest age meanwhile in milliseconds."""
    words = ["--rate", options.rate, "--seconds", options.seconds, "--warm-up", options.warm_up, "--json"]
    oldest = 0
    with ThreadPoolExecutor(1) as pool:
        run = pool.submit(cluster.admin, "bench", "clinic", "--phase", "run", *words, timeout=None)
        while not run.done():
            servers = cluster.status()["servers"]
            oldest = max(oldest, *(server["counters"]["archive_age_ms"] for server in servers))
            time.sleep(0.23)
    report = json.loads(run.result().stdout)
    assert report["passed"], report["failures"]
    return report, oldest


def measure(cluster: Cluster, backups: Path, options: argparse.Namespace) -> None:
    span = options.seconds + options.warm_up
    cluster.admin("bench", "clinic", "--phase", "load", "--rate", options.rate, timeout=None)
    before, _ = run_clinic(cluster, options)
    with archiving(cluster, backups) as archiver:
        beside, oldest = run_clinic(cluster, options)
        archiver.catch_up()
    cluster.admin("backup", "--unfollow")
    after, _ = run_clinic(cluster, options)
    cluster.stop()

    size = sum(path.stat().st_size for path in archiver.segments())
    began = time.monotonic()
    archiver.recover("^ZBPAT(1)", "--at", "latest")
    recovered = time.monotonic()
    archiver.history("^ZBPAT(1)")
    listed = time.monotonic()
    print(f"archive: {size / span * DAY / 1e9:.1f} GB a day, at most {oldest} ms old")
    print(f"x real time: recover {span / (recovered - began):.1f}, history {span / (listed - recovered):.1f}")
    for name, report in (("before", before), ("beside", beside), ("after", after)):
        save = report["waits"]["save"]
        print(f"a save {name}: p50 {save['p50_ms']:.2f} ms, p99 {save['p99_ms']:.2f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, default=80_000, help="requests/s")
    parser.add_argument("--seconds", type=int, default=17, help="of each of three runs")
    parser.add_argument("--warm-up", type=int, default=3, help="seconds before each")
    with tempfile.TemporaryDirectory(prefix="archive-") as folder:
        cluster = Cluster(Path(folder) / "cluster", agents=2, options=["--memory", "1GiB"])
        try:
            measure(cluster.start(), Path(folder) / "backups", parser.parse_args())
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
