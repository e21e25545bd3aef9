#!/usr/bin/env python3
"""Measures how soon a standby serves after `larch promote`, and how much it loses, under the clinic load."""

import argparse
import os
import subprocess
import tempfile
import time
from pathlib import Path

import stalls  # noqa: F401 It lets the others find `cluster`.
from ward import busy_ward, cut_power, start
from cluster import wait_for
from testbed import load_words


def trial(ward, rate):
    bed = ward.bed
    log = bed.folder / "clinic.txt"
    words = load_words("clinic", bed.agents, "--seconds", 600, "--rate", rate, "--sessions", 300)
    with log.open("w") as output, subprocess.Popen(words, stdout=output, stderr=output) as clinic:
        try:
            wait_for(lambda: "running" in log.read_text(), 600, "the clinic load")
            time.sleep(3)
            cut_power(ward.main)
            began = time.monotonic()
            bed.admin("promote", "--yes")
            ward.await_orders()
        finally:
            clinic.kill()
    times = {number: when for number, (when, _, _) in list(ward.acknowledged.items())}
    lost = [times[number] for number in ward.lost()]
    last = max(when for when in times.values() if when < began)
    first = min(when for when in times.values() if when > began + 1)
    start(ward.main)
    ward.check_old_site_is_the_standby()
    return first - began, last - min(lost, default=last)


def main():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--trials", type=int, default=5, help="each on a new cluster")
    parser.add_argument("--rate", type=int, default=3000, help="of the clinic load, in requests/s")
    options = parser.parse_args()
    print("| First write, s | Lost, ms | Load average |\n|---|---|---|")
    for _ in range(options.trials):
        with tempfile.TemporaryDirectory(prefix="rig-") as folder, busy_ward(Path(folder).resolve()) as ward:
            served, lost = trial(ward, options.rate)
        print(f"| {served:.1f} | {1000 * lost:.0f} | {os.getloadavg()[0]:.0f} |", flush=True)


if __name__ == "__main__":
    main()
