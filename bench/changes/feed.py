#!/usr/bin/env python3
"""Measures the feed of changes: its delay, idle and beside the clinic, and its rate beside a load's."""

import argparse
import itertools
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests" / "process"))

from cluster import LARCH, Cluster  # noqa: E402

sys.path.insert(0, str(Path(LARCH).parent / "python"))

import larch  # noqa: E402


def show_delay(cluster: Cluster, name: str) -> None:
    """From a write's start to its arrival."""
    db = larch.connect(cluster.agents[0].socket)
    feed = larch.changes("PROBE", after="now", follow=True, socket=cluster.agents[0].socket)
    delays = []
    for number in range(150):
        time.sleep(number % 13 / 200)
        began = time.monotonic()
        db["PROBE"] = number
        assert next(feed).value == b"%d" % number
        delays.append(1000 * (time.monotonic() - began))
    print(f"delay, {name}: median {statistics.median(delays):.0f} ms, longest {max(delays):.0f} ms")


def show_rates(cluster: Cluster, nodes: int) -> None:
    socket = cluster.agents[0].socket
    start = larch.changes(after="now", socket=socket).position
    assert start is not None
    extract = cluster.folder / "nodes.zwr"
    extract.write_text("".join(f'^L({n // 20},{n % 20})="{n * 7919:040}"\n' for n in range(nodes)))
    began = time.monotonic()

    def lap(name: str) -> None:
        nonlocal began
        print(f"{name}: {nodes / (time.monotonic() - began):,.0f} a second")
        began = time.monotonic()

    cluster.client("load", "--no-header", extract)
    lap("written by `larch load`")
    subprocess.run([LARCH, "changes", "--agent", socket, "--after", start], stdout=subprocess.DEVNULL,
                   check=True)
    lap("printed by `larch changes`")
    feed = larch.changes(after=start, follow=True, socket=socket)
    assert sum(1 for _ in itertools.islice(feed, nodes)) == nodes
    lap("read in Python")
    feed = larch.changes("PROBE", after="now", follow=True, socket=socket)
    cluster.client("shell", input="merge ^M=^L set ^PROBE=0\n")
    next(feed)
    lap("listed of one merge")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, default=80_000, help="the clinic's requests/s")
    parser.add_argument("--nodes", type=int, default=2_000_000)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="feed-") as folder, ThreadPoolExecutor(1) as pool:
        cluster = Cluster(Path(folder) / "cluster", agents=2, options=["--memory", "1GiB"])
        try:
            show_delay(cluster.start(), "idle")
            clinic = ["bench", "clinic", "--rate", options.rate, "--phase"]
            cluster.admin(*clinic, "load", timeout=None)
            run = pool.submit(cluster.admin, *clinic, "run", "--seconds", 15, "--warm-up", 3)
            time.sleep(5)
            show_delay(cluster, "beside the clinic")
            run.result()
            show_rates(cluster, options.nodes)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
