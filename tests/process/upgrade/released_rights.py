#!/usr/bin/env python3
"""What 0.8.0.tar.xz holds, and how to make it: LARCH_BINARY=path/to/its/larch released_rights.py

It has all that 0.7.0's has, and M's runs and a transaction in parts. It also holds locks that only the rules
of format 6 grant: many of job numbers, and one for which the right went while its call waited.
"""

import contextlib
import tempfile
from pathlib import Path

import released_contention
from released import harness
from released_archive import running

from gateways.gtm import Directory  # Importing `released` has put it on the path.

FIXTURE = Path(__file__).with_name("0.8.0.tar.xz")

OLD_RULES = """
import subprocess, threading, time
holder, waiter = larch.connect(), larch.connect()
with holder.atomic():
    for number in range(6000):
        holder["PARTS"][number] = "v"
    holder.kill(("PARTS", 7))
holder.lock([("$%LarchJob", 10_000_000 + number) for number in range(9)] + [("W",)])
wait = threading.Thread(target=waiter.lock, args=[("W",)])
wait.start()
for rights in ["--read-only"], ["--everything"]:
    time.sleep(1)
    subprocess.run([*RIGHTS, *rights], check=True, capture_output=True)
    time.sleep(1)
    holder.unlock(("W",))
    wait.join()
print("ready", flush=True)
input()
"""
RUNS = ("for i=1:1:50 lock +^M(i) tstart () set ^M(i)=$increment(^M) merge ^M(i,1)=^BIG(i) tcommit  "
        "lock -^M(i)")


def add_old_rules(cluster, cleanup):
    rights = [harness.LARCH, "rights", "agent", "--dir", str(cluster.folder)]
    cleanup.enter_context(running(cluster, f"\nRIGHTS = {rights!r}{OLD_RULES}"))
    assert "^W" in [lock["name"] for lock in cluster.listing("locks")]
    add_runs(cluster)


def add_runs(cluster):
    options = ["--agent", cluster.agents[0].socket]
    with contextlib.closing(Directory(harness.LARCH, options, cluster.folder / "gtm")) as directory:
        mumps = directory.mumps()
        assert mumps.run(RUNS) == ""
        mumps.halt()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="larch-") as scratch, contextlib.ExitStack() as stack:
        released_contention.make(Path(scratch), stack, FIXTURE, 6, add_old_rules)
