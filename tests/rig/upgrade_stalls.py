#!/usr/bin/env python3
"""Measures the longest wait of an edit in each kind of step of an upgrade. Run `.ci/run upgrade` first."""

import collections
import contextlib
import importlib
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[1] / each) for each in ["process", "process/upgrade"]]

from cluster import Cluster  # noqa: E402
from site_of_two_releases import BUILD, NEXT_BUILD, Release, Site  # noqa: E402

READS = "set t=$zut xecute \"for i=1:1:1E5 set x=^Dictionary(i#100)\" write $zut-t/1E5"


def keep_editing(db, lock, done):
    longest = 0
    while not done.is_set():
        began = time.monotonic()
        with db.lock(lock):
            db.set(("Chart", db.id), db.get(("Count",)))
        longest = max(longest, time.monotonic() - began)
    return longest


def measure(cluster, site, old, new):
    sys.path.insert(0, str(old.python))
    connect = importlib.import_module("larch").connect
    editors = [site.enter_context(connect(agent.socket)) for agent in cluster.agents]
    editors = [(db, ("Chart", db.id)) for db in editors]
    editors.append((site.enter_context(connect(cluster.agents[0].socket)), ("Count",)))  # The workers' lock.
    stalls = collections.defaultdict(list)

    @contextlib.contextmanager
    def step(kind):
        done = threading.Event()
        with ThreadPoolExecutor() as pool:
            waits = [pool.submit(keep_editing, db, lock, done) for db, lock in editors]
            try:
                yield
                time.sleep(1)
            finally:
                done.set()
        *alone, queued = [wait.result() for wait in waits]
        stalls[kind].append((max(alone), queued))

    terminal = site.terminals[0][0]
    terminal.run("for i=0:1:99 set ^Dictionary(i)=i")
    for release in [new, old, new]:
        with step("nothing"):
            site.await_work()
        for server in cluster.servers.values():
            with step("the leader" if server is cluster.leader() else "a follower"):
                site.move(server, release)
        for agent in cluster.agents:
            with step("an agent"):
                site.move(agent, release)
        print(f"an old M process reads in {terminal.run(READS)} us beside an agent of {release.name}")
    site.move(site.archiver, new)
    with step("confirming"):
        cluster.admin("upgrade", "--confirm")
    for kind, waits in stalls.items():
        alone, queued = [1000 * max(column) for column in zip(*waits)]
        print(f"{kind}: {alone:.0f} ms, and {queued:.0f} ms behind the workers; the longest of {len(waits)}")
    print(f"a turn of {site.workers} workers on one lock: {site.finish() * 1000:.0f} ms")


def main():
    with tempfile.TemporaryDirectory(prefix="larch-") as name:
        folder = Path(name)
        old, new = Release(BUILD, folder / "old"), Release(NEXT_BUILD, folder / "new")
        cluster = Cluster(folder / "cluster", agents=2)
        try:
            with Site(cluster.start(), folder) as site:
                site.begin(old)
                measure(cluster, site, old, new)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
