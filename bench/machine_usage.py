#!/usr/bin/env python3
"""Notes what this machine's processors, network and disks are doing, until it is stopped.

`m_hospital.py check --usage` reads the file.
"""

import argparse
import contextlib
import json
import os
import time
from collections import defaultdict
from pathlib import Path

Usage = dict[str, float]  # Totals so far, or rates a second.
EVERY_S = 2
TICKS = os.sysconf("SC_CLK_TCK")


def _name_and_seconds(task: Path) -> tuple[str, float]:
    name, _, fields = (task / "stat").read_text().partition("(")[2].rpartition(")")
    return name.partition("/")[0].rstrip("-0123456789"), sum(map(int, fields.split()[11:13])) / TICKS


def _programs() -> Usage:
    """Processor time by program, and for Larch by thread."""
    usage: Usage = defaultdict(float)
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):  # It has ended.
            name, seconds = _name_and_seconds(process)
            if name != "larch":
                usage[f"Cores: {name}"] += seconds
                continue
            role = "".join((process / "cmdline").read_text().split("\0")[1:2])
            for thread, seconds in map(_name_and_seconds, process.glob("task/*")):
                usage[f"Cores: {role}, {'core' if thread == name else thread}"] += seconds
    return {name: seconds for name, seconds in usage.items() if seconds}


def _rows(name: str) -> list[list[str]]:
    return [line.split() for line in Path("/proc", name).read_text().splitlines()]


def sample() -> Usage:
    user, nice, system, idle, disk, hard, soft, stolen = (int(n) / TICKS for n in _rows("stat")[0][1:9])
    links = [row for row in _rows("net/dev")[2:] if row[0] != "lo:"]
    return {
        "time": time.time(),
        "Cores busy": user + nice + system + hard + soft,
        "Cores idle": idle + disk,
        "Cores withheld by the host": stolen,
        **{f"Packets sent by {row[0][:-1]}": int(row[10]) for row in links},
        **{f"MB sent by {row[0][:-1]}": int(row[9]) / 1e6 for row in links},
        **{f"Time that {row[2]} was busy": int(row[12]) / 1000 for row in _rows("diskstats") if int(row[12])},
        **_programs(),
    }


def rates(file: Path, start: float, end: float) -> Usage:
    """Between its first and last samples in that time, if it has two."""
    lines = file.read_text().split("\n")[:-1]
    samples = [usage for usage in map(json.loads, lines) if start <= usage["time"] <= end]
    if len(samples) < 2:
        return {}
    first, last = samples[0], samples[-1]
    seconds = last.pop("time") - first["time"]
    return {name: (total - first.get(name, 0)) / seconds for name, total in last.items()}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path, help="machines are grouped by its name, up to a dash")
    with open(parser.parse_args().file, "w") as output:
        while True:
            print(json.dumps(sample()), file=output, flush=True)
            time.sleep(EVERY_S)
