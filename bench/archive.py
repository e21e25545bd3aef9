#!/usr/bin/env python3
"""Measures the archive under the clinic: its size, lag and cost to a save, and the speed of searches."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "process"))

from archiving import Archiver, archiving  # noqa: E402
from cluster import LARCH, Cluster  # noqa: E402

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


def time_searches(archiver: Archiver, span: int) -> None:
    for search, words in (archiver.recover, ["--at", "latest"]), (archiver.history, []):
        for path in filter(Path.is_file, archiver.backups.rglob("*")):
            with path.open() as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        began, used = time.monotonic(), sum(os.times()[2:4])
        search("^ZBPAT(1)", *words)
        print(f"{search.__name__} over {span} s of log, from the disk: {time.monotonic() - began:.2f} s, "
              f"and {sum(os.times()[2:4]) - used:.2f} s of CPU")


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

    log, = backups.glob("log-*")
    of_log, of_changes = (sum(path.stat().st_size for path in log.glob(pattern)) / span * DAY / 1e9
                          for pattern in ("*.log", "changes/*"))
    print(f"archive: {of_log:.1f} GB of log and {of_changes:.1f} of changes a day, at most {oldest} ms old")
    time_searches(archiver, span)
    times = 60 * options.minutes // span
    subprocess.run([Path(LARCH).parent / "lengthen_archive", log, str(times)], check=True)
    time_searches(archiver, times * span)
    for name, report in (("before", before), ("beside", beside), ("after", after)):
        save = report["waits"]["save"]
        print(f"a save {name}: p50 {save['p50_ms']:.2f} ms, p99 {save['p99_ms']:.2f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, default=80_000, help="requests/s")
    parser.add_argument("--seconds", type=int, default=17, help="of each of three runs")
    parser.add_argument("--warm-up", type=int, default=3, help="seconds before each")
    parser.add_argument("--minutes", type=int, default=60, help="that the log is then repeated for")
    with tempfile.TemporaryDirectory(prefix="archive-") as folder:
        cluster = Cluster(Path(folder) / "cluster", agents=2, options=["--memory", "1GiB"])
        try:
            measure(cluster.start(), Path(folder) / "backups", parser.parse_args())
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
