#!/usr/bin/env python3
"""Times transactions, large values, loading, walks and the feed through each client, small and large.

Build first: cmake --build build --target product peer-bench delay-relay features_c features_cpp

A client is a program that reads lines of a job, a size and a position in the feed, and answers each with a
number. It is timed from outside, so an M program's writes are on disk when the time ends.
"""

import argparse
import contextlib
import json
import os
import shutil
import statistics
import subprocess
import sys
import time
from pathlib import Path
from typing import Callable, Iterator

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent))

from m_databases import BUILD, Database, Network, enter_private_network, started  # noqa: E402
from machines import LINK_MS, BenchError, run  # noqa: E402
from table import number  # noqa: E402

Client = Callable[[str, int, str], int]
VALUE = "v" * 40
JOBS = [("transaction", 1), ("transaction", 1000), ("transaction", 100_000),
        *((job, size) for size in (1 << 15, 1 << 20) for job in ("set", "get")),
        *((job, size) for size in (100, 200_000) for job in ("load", "feed", "walk"))]
LACKS = {"M": "feed", "Python": "", "C": "feed", "C++": "", "larch": "transaction"}


def command_line(job: str, size: int, position: str) -> int:
    if job == "get":
        return len(run(["larch", "get", "--raw", "^Value"]))
    if job == "walk":
        return len(VALUE) * subprocess.check_output(["larch", "extract", "^Nodes"]).count(b"=")
    if job == "feed":
        return len(VALUE) * subprocess.check_output(["larch", "changes", "--after", position]).count(b"\n")
    if job == "set":
        run(["larch", "set", "--stdin", "^Value"], input="v" * size)
    if job == "load":
        run(["larch", "load", "nodes.zwr"])
    return 0


@contextlib.contextmanager
def opened(way: str, build: Path, database: Database) -> Iterator[Client]:
    if way == "larch":
        yield command_line
        return
    commands: dict[str, list[str | Path]] = {
        "M": [f"{database.environments[0]['gtm_dist']}/mumps", "-run", "features"],
        "Python": [sys.executable, HERE / "python_features.py"],
        "C": [build / "features_c"],
        "C++": [build / "features_cpp"]
    }
    environment = {**database.environments[0], "gtmroutines": "."} if way == "M" else None
    with subprocess.Popen(commands[way], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                          env=environment) as process:

        def ask(job: str, size: int, position: str) -> int:
            assert process.stdout
            print(job, size, position, file=process.stdin, flush=True)
            return int(process.stdout.readline())

        yield ask


class Timer:
    position = "-"  # Just before the last load.

    def median_ms(self, client: Client, job: str, size: int) -> float:
        """Of at least three rounds. So a read is mostly of what has been read before."""
        if job == "transaction":
            run(["larch", "load", "-"], input="".join(f"^Count({n})=0\n" for n in range(1, size + 1)))
        if job == "load" and client is command_line:
            Path("nodes.zwr").write_text("".join(f'^Nodes({n})="{VALUE}"\n' for n in range(1, size + 1)))
        times: list[float] = []
        end = time.monotonic() + 0.5
        while len(times) < 3 or time.monotonic() < end:
            if job == "load":
                run(["larch", "kill", "^Nodes"])
                progress = run(["larch", "changes", "--after", "now", "--progress"])
                self.position = json.loads(progress.splitlines()[-1])["position"]
            began = time.perf_counter()
            answer = client(job, size, self.position)
            times.append(1000 * (time.perf_counter() - began))
            each = {"transaction": len(times), "get": 1, "walk": len(VALUE), "feed": len(VALUE)}
            if answer != size * each.get(job, 0):
                raise BenchError(f"{job} of {size} gave {answer}")
        return statistics.median(times)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ways", nargs="+", choices=LACKS, default=list(LACKS))
    parser.add_argument("--build", type=Path, default=BUILD)
    parser.add_argument("--link-ms", type=int, default=LINK_MS, help="the round trip to the servers, or 0")
    given = parser.parse_args()
    enter_private_network()
    build = given.build.resolve()
    rows: dict[tuple[str, int], list[str]] = {job: [] for job in JOBS}
    for way in given.ways:
        with (started(str(build / "larch"), Network(build, given.link_ms)) as database,
              contextlib.chdir(database.cluster.folder)):
            os.environ.update(LARCH_AGENT=str(database.cluster.socket(0)), PYTHONPATH=str(build / "python"),
                              PATH=f"{build}:{os.environ['PATH']}")
            shutil.copy(HERE / "features.m", ".")
            timer = Timer()
            with opened(way, build, database) as client:
                for (job, size), cells in rows.items():
                    cells.append("" if job == LACKS[way] else number(timer.median_ms(client, job, size)))
                    print(way, job, size, cells[-1], file=sys.stderr)
    print(f"| ms | {' | '.join(given.ways)} |\n|---|{'---:|' * len(given.ways)}")
    for (job, size), cells in rows.items():
        print(f"| {job} of {size:,} | {' | '.join(cells)} |")


if __name__ == "__main__":
    try:
        main()
    except BenchError as error:
        sys.exit(f"time_features.py: {error}")
