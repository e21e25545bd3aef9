#!/usr/bin/env python3
"""Runs the clinic on a database far larger than memory, then restarts and rebuilds a follower."""

import argparse
import subprocess
import time
from contextlib import ExitStack

from experiment import Experiment, parser_for

SAMPLES = 5


class BigDatabase(Experiment):
    def __init__(self, options: argparse.Namespace, cleanup: ExitStack) -> None:
        super().__init__(options, cleanup, "--memory", options.memory, "--page-cache", "false")

    def clinic(self, phase: str, seconds: float = 1) -> "subprocess.Popen[str]":
        return self.start("bench", "clinic", "--phase", phase, "--patients", self.options.patients,
                          "--seconds", seconds, "--rate", self.options.rate,
                          "--sessions", self.options.sessions)

    def load(self) -> None:
        began = time.monotonic()
        self.result(self.clinic("load"))
        print(f"loaded in {time.monotonic() - began:.0f} s")
        self.report_stores()

    def run(self) -> None:
        clinic = self.clinic("run", self.options.seconds)
        before = self.store(1)
        for _ in range(SAMPLES):
            time.sleep(self.options.seconds / SAMPLES)
            now = self.store(1)
            flushed, compacted = (now[name] - before[name] for name in ("flushed_bytes", "compacted_bytes"))
            print(f"flushed {flushed / 1e6:.0f} MB, compacted {compacted / 1e6:.0f},",
                  f"backlog {now['compaction_backlog_bytes'] / 1e6:.0f}")
            before = now
        print(self.result(clinic))
        self.report_stores()

    def rebuild(self) -> None:
        follower = min(set(self.servers) - {self.status()["leader"]})
        clinic = self.clinic("run", self.options.rebuild_seconds)
        time.sleep(5)
        self.crash(follower)
        print(f"restart after a crash: {self.start_again(follower):.1f} s")
        self.crash(follower, wipe=True)
        seconds = self.start_again(follower)
        megabytes = self.store(follower)["file_bytes"] / 1e6
        outlasted = "" if clinic.poll() is None else ", which ended first"
        print(f"rebuild: {seconds:.1f} s, {megabytes / seconds:.0f} MB/s; the clinic meanwhile{outlasted}:")
        print(self.result(clinic))
        self.report_stores()

    def verify(self) -> None:
        began = time.monotonic()
        print(self.result(self.start("verify")), f"took {time.monotonic() - began:.0f} s")


def main() -> None:
    phases = ["load", "run", "rebuild", "verify"]
    parser = parser_for(__doc__)
    parser.add_argument("--phase", choices=phases, action="append", help="may be repeated; all by default")
    parser.add_argument("--memory", default="128MiB")
    parser.add_argument("--patients", type=int, default=700_000, help="each takes about 6 KB")
    parser.add_argument("--rate", type=int, default=20_000)
    parser.add_argument("--sessions", type=int, default=1500)
    parser.add_argument("--seconds", type=int, default=300)
    parser.add_argument("--rebuild-seconds", type=int, default=60, help="of load during the rebuild")
    options = parser.parse_args()
    with ExitStack() as cleanup:
        experiment = BigDatabase(options, cleanup)
        for phase in options.phase or phases:
            getattr(experiment, phase)()


if __name__ == "__main__":
    main()
