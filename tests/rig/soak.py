#!/usr/bin/python3
"""Runs the M clinic for hours, with faults, backups, the archive, a standby and a copy kept by the feed.

docs/internals/fault-rig.md describes it. It exits 1 if a check fails, and 3 if something grows or the load
lags.
"""

import argparse
import contextlib
import os
import random
import shutil
import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "process"))

from cluster import ROOT  # noqa: E402
from soak_run import Soak  # noqa: E402
from soak_trends import summarize  # noqa: E402
from testbed import BUILD  # noqa: E402

PROGRAMS = ["larch", "lib*.so*", "python/larch/*.*", "CMakeCache.txt"]
SCRIPTS = ["tests/rig/*.py", "tests/process/cluster.py", "tests/process/witnesses.py", "bench/*.py",
           "bench/hospital/*.py", "bench/hospital/routines/*"]
QUICK = {"direct": True, "minutes": 0.75, "rate": 40000, "sessions": 32, "think": 0.01, "gap": 2, "seed": 1,
         "memory": "32MiB", "cache": "1MiB", "room_mib": 128}


def parse():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new one, with a short path")
    for name, default, meaning in [
        ("minutes", 120.0, "of load"),
        ("rate", 80000, "the clinic's requests a second"),
        ("sessions", 1000, "its M processes"),
        ("think", 2.0, "seconds between an open and its save"),
        ("gap", 15.0, "mean seconds between faults"),
        ("away", 50, "the percentage of agents that take their news from followers"),
        ("memory", "512MiB", "of each server"),
        ("cache", "256MiB", "of each agent"),
        ("room-mib", 256, "for each server's kept log"),
        ("most-gb", 25.0, "the run fails if its folder outgrows this"),
        ("seed", random.randrange(10**6), "of the faults"),
    ]:
        parser.add_argument(f"--{name}", type=type(default), default=default, help=meaning + " (%(default)s)")
    # Off, since it loses faults and escrow. A busy machine needs its shorter trips. See journal/soak.md.
    parser.add_argument("--direct", action="store_true", help="no proxies, so no distance or partitions")
    parser.add_argument("--quick", action="store_true", help="45 s, with three faults and shrunken limits")
    parser.add_argument("--summarize", action="store_true", help="only judge and plot the folder's samples")
    if parser.parse_args().quick:
        parser.set_defaults(**QUICK)
    return parser.parse_args()


def copy_files(source, patterns, target):
    for path in (path for pattern in patterns for path in source.glob(pattern)):
        copy = target / path.relative_to(source)
        copy.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(path, copy, follow_symlinks=False)


def run_from_copy(frozen):
    """In a process group of its own, so that nothing outlives it. Returns whether its checks passed."""
    copy_files(ROOT, SCRIPTS, frozen)
    copy_files(BUILD, PROGRAMS, frozen / "build")
    scratch = frozen.with_name("tmp")
    scratch.mkdir()
    environment = {**os.environ, "LARCH_BINARY": str(frozen / "build/larch"), "TMPDIR": str(scratch)}
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    run = subprocess.Popen([sys.executable, "-u", frozen / "tests/rig/soak.py", *sys.argv[1:]],
                           env=environment, stdin=subprocess.DEVNULL, start_new_session=True)
    with contextlib.suppress(KeyboardInterrupt):
        os.waitid(os.P_PID, run.pid, os.WEXITED | os.WNOWAIT)
    os.killpg(run.pid, signal.SIGKILL)
    return run.wait() == 0


def main():
    options = parse()
    folder = options.folder = options.folder.resolve()
    if options.summarize:
        return 3 if summarize(folder) else 0
    if ROOT == folder / "frozen":
        return Soak(options).run()
    if folder.exists():
        sys.exit(f"soak.py: {folder} exists")
    if not (BUILD / "librig_shim.so").exists():
        sys.exit("soak.py: build first: cmake --build build --target product rig")
    passed = run_from_copy(folder / "frozen")
    growing = summarize(folder)
    print("Every check passed." if passed else f"THE SOAK FAILED, or was stopped. See {folder}.")
    return 1 if not passed else 3 if growing and not options.quick else 0


if __name__ == "__main__":
    sys.exit(main())
