#!/usr/bin/env python3
"""Measures how long the loss of a site, or a move, holds up clients, with 20 ms or more between sites."""

import argparse
import contextlib
import os
import statistics
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from stalls import LOADED_AGENTS, WATCH_SECONDS, clinic_load, longest_call
from nemesis import both_ways
from testbed import Testbed


def stall_of(bed, event):
    done = threading.Event()
    with ThreadPoolExecutor(len(bed.agents)) as pool:
        probes = [pool.submit(longest_call, agent, done) for agent in bed.agents]
        try:
            time.sleep(0.5)
            event()
            time.sleep(WATCH_SECONDS)
        finally:
            done.set()
    return max(probe.result() for probe in probes)


def silence(bed, site, cut=()):
    servers = bed.servers_at(site)
    with bed.proxies.cut(cut):
        stall = stall_of(bed, lambda: [server.pause() for server in servers])
    for server in servers:
        server.resume()
    return stall


def move_and_back(bed):
    return stall_of(bed, lambda: [bed.admin("site", "prefer", site) for site in ["standby", "main"]])


def main_behind_cut_link(bed):
    return silence(bed, "main", both_ways(bed.servers_at("main"), bed.servers_at("standby")))


TRIALS = {
    "vv|vv|a": {"nothing": lambda bed: stall_of(bed, lambda: None),
                "main site lost": lambda bed: silence(bed, "main"),
                "the same, with the newest entries only on the arbiter": main_behind_cut_link,
                "second site lost": lambda bed: silence(bed, "standby"),
                "move and back": move_and_back},
    "vvv|rrr|t": {"standby lost": lambda bed: silence(bed, "standby"), "move and back": move_and_back},
}


def main():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--trials", type=int, default=10, help="of each event")
    parser.add_argument("--rate", type=int, default=3000, help="of the clinic load, in requests/s")
    parser.add_argument("--sessions", type=int, default=300, help="of the clinic load")
    parser.add_argument("--warm-up", type=float, default=3, help="seconds of load before the first trial")
    options = parser.parse_args()
    print("| Layout | Event | Median, ms | Longest | Sessions expired | Load average |\n" + "|---" * 6 + "|")
    for layout, trials in TRIALS.items():
        with tempfile.TemporaryDirectory(prefix="stalls-") as folder, contextlib.ExitStack() as stack:
            bed = Testbed(Path(folder).resolve())
            stack.callback(bed.stop)
            bed.start(layout, LOADED_AGENTS)
            stack.enter_context(clinic_load(bed, options))
            for name, trial in trials.items():
                stalls = []
                for _ in range(options.trials):
                    stalls.append(1000 * trial(bed))
                    bed.admin("site", "prefer", "main")
                    bed.admin("status", "--wait", 100)
                expired = max(server["counters"]["expired_sessions"] for server in bed.status()["servers"])
                print(f"| {layout.replace('|', ' ')} | {name} | {statistics.median(stalls):,.0f} | "
                      f"{max(stalls):,.0f} | {expired} | {os.getloadavg()[0]:.0f} |", flush=True)


if __name__ == "__main__":
    main()
