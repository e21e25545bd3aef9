#!/usr/bin/env python3
"""Times the mending of blocks, a rebuild and a catch-up, and shows the clinic's waits beside each."""

import argparse
import os
import re
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

from big_database import BigDatabase
from experiment import parser_for

WARM_UP = 5  # Seconds.


class Repairs(BigDatabase):
    def folder(self, server: int) -> Path:
        return Path(self.servers[server]["data"])

    def follower(self) -> int:
        return int(max(set(self.servers) - {self.status()["leader"]}))

    def load(self) -> None:
        """Deletes the kept log as it goes, to leave the disk to the stores."""
        loader = self.clinic("load")
        while loader.poll() is None:
            time.sleep(1)
            for kept in self.options.dir.glob("*/log/*.kept"):
                kept.unlink(missing_ok=True)
        self.result(loader)
        self.report_stores()

    def beside_clinic(self, title: str, step: Callable[[], object]) -> None:
        """Repeats the step for as long as the clinic runs."""
        print(f"== {title}", flush=True)
        clinic = self.clinic("run", self.options.seconds)
        end = time.monotonic() + WARM_UP + self.options.seconds
        while time.monotonic() < end:
            step()
        print(self.result(clinic), flush=True)

    def usual(self) -> None:
        self.beside_clinic("usual", lambda: time.sleep(1))

    def mend(self) -> None:
        def rot() -> None:
            for table in self.options.dir.glob("*/store-*/*.parity"):
                with suppress(FileNotFoundError), table.with_suffix(".sst").open("r+b") as file:
                    file.seek(int.from_bytes(os.urandom(8)) % max(os.fstat(file.fileno()).st_size - 8, 1))
                    file.write(b"rotten")
            time.sleep(WARM_UP + self.options.seconds)
        self.beside_clinic("a bad block in every table of every server", rot)
        self.verify()

    def rebuild(self) -> None:
        def wipe() -> None:
            server = self.follower()
            self.crash(server, wipe=True)
            seconds = self.start_again(server)
            print(f"rebuilt {self.store(server)['file_bytes'] / 1e6:.0f} MB in {seconds:.1f} s", flush=True)
        self.beside_clinic("rebuilds", wipe)

    def catch_up(self) -> None:
        server = self.follower()
        self.crash(server)
        print("== one server down", self.result(self.clinic("run", self.options.away)), sep="\n", flush=True)
        clinic = self.clinic("run", self.options.seconds)
        time.sleep(WARM_UP)
        print(f"== caught up with {self.options.away} s in {self.start_again(server):.1f} s")
        print(self.result(clinic), flush=True)

    def disk(self) -> None:
        """What a copy from this disk to itself could reach."""
        tables = list(self.folder(1).glob("store-*/*.sst"))
        copy, began, copied = self.options.dir / "copy", time.monotonic(), 0
        for table in tables:
            said = subprocess.run(["dd", f"if={table}", f"of={copy}", "bs=8M", "iflag=direct", "oflag=direct",
                                   "conv=fdatasync"], capture_output=True, text=True, check=False).stderr
            copied += sum(map(int, re.findall(r"^(\d+) bytes", said, re.MULTILINE)))
        copy.unlink()
        print(f"dd copies the tables at {copied / 1e6 / (time.monotonic() - began):.0f} MB/s", flush=True)


def options_given(phases: list[str]) -> argparse.Namespace:
    parser = parser_for(__doc__)
    parser.add_argument("--phase", choices=phases, action="append", help="may be repeated; all by default")
    parser.add_argument("--memory", default="1GiB")
    parser.add_argument("--patients", type=int, default=300_000, help="each takes about 6 KB")
    parser.add_argument("--rate", type=int, default=80_000)
    parser.add_argument("--sessions", type=int, default=6000)
    parser.add_argument("--seconds", type=int, default=20, help="of each run of the clinic")
    parser.add_argument("--away", type=int, default=420, help="seconds; Raft's own log covers about 300")
    return parser.parse_args()


def main() -> None:
    phases = ["load", "disk", "usual", "mend", "rebuild", "catch_up"]
    options = options_given(phases)
    with ExitStack() as cleanup:
        experiment = Repairs(options, cleanup)
        for phase in options.phase or phases:
            getattr(experiment, phase)()


if __name__ == "__main__":
    main()
