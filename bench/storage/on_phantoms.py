#!/usr/bin/env python3
"""Runs cold reads and the clinic on terabytes of phantom tables, which take 300 MB of disk."""

import argparse
import mmap
import os
import struct
import time
from contextlib import ExitStack
from pathlib import Path

from experiment import Experiment, parser_for

CHARTS_ON_SHELF = 15_000  # As in clinic_data.h.
SHELVES_IN_TERABYTE = 13_600


def prepare(options: argparse.Namespace) -> None:
    """Leaves a stopped cluster with phantoms in its stores, and has later processes read them."""
    tools = Path(options.larch).resolve().parent
    with ExitStack() as cleanup:
        plain = Experiment(options, cleanup)
        moulds = plain.spawn([tools / "phantom_tables", options.dir])
        plain.result(plain.start("bench", "clinic", "--phase", "load", "--patients", 1))
        shape = f"1^{options.shelves * CHARTS_ON_SHELF}^1^0^1"
        plain.result(plain.spawn([options.larch, "set", "^ZBCLINIC", shape, "--agent", plain.socket]))
        print(plain.result(moulds), end="")
        cleanup.close()
        (options.dir / "disk").write_bytes(bytes(16))
        os.environ.update(LD_PRELOAD=str(tools / "libphantom_disk.so"),
                          PHANTOM_FOLDER=str(options.dir.resolve()))
        folders = [Path(server["data"]) for server in plain.servers.values()]
        grafts = [plain.spawn([tools / "phantom_tables", options.dir, store, options.shelves])
                  for folder in folders for store in folder.glob("store-*")]
        for folder, graft in zip(folders, grafts):
            plain.result(graft)
            (folder / "pause-scrub").touch()  # Phantoms have no checksums.


class OnPhantoms(Experiment):
    def __init__(self, options: argparse.Namespace, cleanup: ExitStack) -> None:
        began = time.monotonic()
        super().__init__(options, cleanup, "--memory", options.memory, "--page-cache", "false")
        with open(options.dir / "disk", "r+b") as file:
            self.disk = mmap.mmap(file.fileno(), 0)
        store = self.store(1)
        print(f"started on {store['file_bytes'] / 1e12:.2f} TB in {time.monotonic() - began:.1f} s,",
              f"with {self.reads() // len(self.servers)} reads",
              f"and {store['memory_bytes'] / 1e6:.0f} MB a server")

    def reads(self) -> int:
        return int(struct.unpack_from("Q", self.disk)[0])

    def delay_reads(self) -> None:
        struct.pack_into("Q", self.disk, 8, int(self.options.read_ms * 1000))

    def visit(self, what: str, seconds: float, readers: int = 1) -> None:
        before = self.reads()
        tool = Path(self.options.larch).resolve().with_name("phantom_visits")
        visits = int(self.result(self.spawn([tool, what, self.socket, self.options.shelves, seconds])))
        print(f"{visits / seconds:.0f} cold {what} a second,",
              f"{(self.reads() - before) / readers / visits:.1f} reads each", flush=True)

    def charts(self) -> None:
        self.visit("charts", self.options.seconds)

    def increments(self) -> None:
        self.visit("increments", self.options.seconds, len(self.servers))

    def clinic(self) -> None:
        print(self.result(self.start("bench", "clinic", "--phase", "run", "--seconds", self.options.seconds,
                                     "--rate", self.options.rate, "--sessions", self.options.sessions)))


def main() -> None:
    phases = ["charts", "increments", "clinic"]
    parser = parser_for(__doc__)
    parser.add_argument("--phase", choices=phases, action="append", help="may be repeated; all by default")
    parser.add_argument("--terabytes", type=float, default=2)
    parser.add_argument("--memory", default="4GiB")
    parser.add_argument("--read-ms", type=float, default=1)
    parser.add_argument("--warm-up", type=float, default=20, help="seconds of cold charts, with no delay")
    parser.add_argument("--seconds", type=float, default=20, help="of each phase")
    parser.add_argument("--rate", type=int, default=80_000)
    parser.add_argument("--sessions", type=int, default=6000)
    options = parser.parse_args()
    if options.dir.exists():
        parser.error("--dir must be new")
    options.shelves = max(int(options.terabytes * SHELVES_IN_TERABYTE), 1)
    prepare(options)
    with ExitStack() as cleanup:
        experiment = OnPhantoms(options, cleanup)
        print("warming up: ", end="")
        experiment.visit("charts", options.warm_up)
        experiment.delay_reads()
        for phase in options.phase or phases:
            getattr(experiment, phase)()
        experiment.report_stores()


if __name__ == "__main__":
    main()
