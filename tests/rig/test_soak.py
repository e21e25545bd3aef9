"""The soak's quick form. Its limits are shrunken, so whatever outgrows them all together is a leak.

A slow machine does less work, and so misses smaller leaks, but it can't see a false one.
"""

import shutil
import subprocess
import sys

from cluster import ROOT
from soak_trends import read_lines, read_series

QUICK = ("--quick --direct --minutes 0.75 --rate 40000 --sessions 32 --think 0.01 --seed 1 "
         "--memory 32MiB --cache 1MiB --room-mib 128")
MIB = 1 << 20
MOST_GROWTH = {
    ("server", "heap_less_blocks_bytes"): 8 * MIB,  # Mostly the log's index, and what locks' holders read.
    ("server", "descriptors"): 40,  # Tables and the log's files.
    ("agent", "heap_bytes"): 3.5 * MIB,  # Its cache, and as much for guesses.
    ("agent", "descriptors"): 4,
    ("mumps", "private_bytes"): 2 * MIB,
    ("mumps", "most_descriptors"): 4,
}


def growth(points):
    """From the least of the first quarter to the least of the last, which passes over work in progress."""
    values = [value for _, value in points]
    quarter = max(1, len(values) // 4)
    return min(values[-quarter:], default=0) - min(values[:quarter], default=0)


def test_a_short_soak_passes_its_checks_and_leaks_nothing(tmp_path_factory):
    folder = tmp_path_factory.mktemp("rig") / "soak"
    done = subprocess.run(["timeout", "800", sys.executable, ROOT / "tests/rig/soak.py", folder,
                           *QUICK.split()], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    # With 3, the load lagged or a cache was still filling.
    assert done.returncode in (0, 3) and "so does a restore" in done.stdout, done.stdout

    series = read_series(folder)
    assert series["runs_applied_total"], "the M processes made no runs"
    _, steady, outage = (phase["seconds"] for phase in read_lines(folder / "phases.jsonl"))
    leaks = []
    for (kind, name), most in MOST_GROWTH.items():
        lines = {owner: points for owner, points in series[name].items() if owner.startswith(kind)}
        assert lines, f"no {kind} gave its {name}"
        for owner, points in lines.items():
            # The outage restarts the servers. Agents outlive the loads, and so are measured at rest.
            grown = growth([points[0], points[-1]] if kind == "agent" else
                           [point for point in points if steady <= point[0] < outage])
            print(f"{owner} {name} grew by {grown:,.0f}")
            if grown > most:
                leaks.append((owner, name, grown))
    assert not leaks
    shutil.rmtree(folder)
