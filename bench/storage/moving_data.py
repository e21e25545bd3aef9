#!/usr/bin/env python3
"""Times loading by tables, extracting, restoring and verifying, on real tables of the clinic's data."""

import argparse
import os
import shutil
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import IO, Any

from experiment import Experiment, parser_for

PARTS = 16
NODES_IN_ORDER = 10


def forget(folder: Path) -> None:
    """So that the next reads come from the disk."""
    for path in folder.rglob("*"):
        if path.is_file():
            with open(path, "rb") as file:
                os.fdatasync(file)
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def timed(options: argparse.Namespace, what: str, *words: Any, into: IO[bytes] | None = None) -> None:
    forget(options.dir.parent)
    began = time.monotonic()
    process = subprocess.Popen([options.larch, *map(str, words)], stdout=into)
    _, process.returncode, usage = os.wait4(process.pid, 0)
    if process.returncode != 0:
        raise SystemExit(f"{what} failed")
    print(f"{what}: {time.monotonic() - began:.1f} s, {usage.ru_utime + usage.ru_stime:.1f} s of CPU,",
          f"{usage.ru_maxrss / 1e3:.0f} MB resident; read {usage.ru_inblock * 512 / 1e6:.0f} MB,",
          f"wrote {usage.ru_oublock * 512 / 1e6:.0f}", flush=True)


def time_plain_reading(files: list[Path]) -> None:
    began = time.monotonic()
    subprocess.run(["xargs", "-0", "-P", "8", "-I", "{}", "dd", "if={}", "of=/dev/null", "bs=4M",
                    "iflag=direct", "status=none"], input="\0".join(map(str, files)), text=True, check=True)
    megabytes = sum(file.stat().st_size for file in files) / 1e6
    print(f"dd reads the servers' {megabytes:.0f} MB in {time.monotonic() - began:.1f} s", flush=True)


def move(options: argparse.Namespace) -> None:
    folder = options.dir.parent
    parts = [folder / f"part-{part}.zwr" for part in range(PARTS)]
    with ExitStack() as writers:
        for number, part in enumerate(parts):
            argv = [Path(options.larch).with_name("clinic_zwr"), options.patients, number, PARTS]
            file = writers.enter_context(open(part, "wb"))
            writers.enter_context(subprocess.Popen(list(map(str, argv)), stdout=file))
    timed(options, "load, unsorted", "load", "--to", folder / "backups", *parts)
    for part in parts:
        part.unlink()
    with open(folder / "all.zwr", "wb") as file:
        timed(options, "extract from the backup", "extract", "--from", folder / "backups", into=file)
    shutil.rmtree(folder / "backups")
    timed(options, "load, one sorted file", "load", "--to", folder / "backups", folder / "all.zwr")
    (folder / "all.zwr").unlink()
    timed(options, "restore three servers", "restore", folder / "backups", "--dir", options.dir,
          "--port", options.port)
    shutil.rmtree(folder / "backups")
    time_plain_reading(list(options.dir.rglob("*.sst")))


def serve(options: argparse.Namespace, cleanup: ExitStack) -> None:
    cluster = Experiment(options, cleanup, "--page-cache", "false")
    began = time.monotonic()
    cluster.result(cluster.start("verify"))
    print(f"verify: {time.monotonic() - began:.1f} s")
    began = time.monotonic()
    with tempfile.TemporaryFile(dir=options.dir) as file:
        subprocess.run([options.larch, "extract", "^ZBOR", "--agent", cluster.socket],
                       stdout=file, check=True)
    rate = NODES_IN_ORDER * options.patients / (time.monotonic() - began)
    print(f"extract of the orders from the cluster: {rate:.0f} nodes/s")
    for verifying in False, True:
        clinic = cluster.start("bench", "clinic", "--phase", "run", "--seconds", options.seconds,
                               "--rate", options.rate, "--sessions", options.sessions)
        while verifying and clinic.poll() is None:
            cluster.result(cluster.start("verify"))
        print("the clinic", "beside verifies:" if verifying else "alone:", cluster.result(clinic), flush=True)


def main() -> None:
    parser = parser_for(__doc__)
    parser.add_argument("--patients", type=int, default=500_000, help="each needs 21 KB of disk")
    parser.add_argument("--seconds", type=float, default=20, help="of each run of the clinic")
    parser.add_argument("--rate", type=int, default=80_000)
    parser.add_argument("--sessions", type=int, default=6000)
    options = parser.parse_args()
    options.dir.mkdir(parents=True)
    options.dir /= "cluster"
    move(options)
    with ExitStack() as cleanup:
        serve(options, cleanup)


if __name__ == "__main__":
    main()
