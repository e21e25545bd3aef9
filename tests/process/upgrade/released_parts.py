#!/usr/bin/env python3
"""What 0.9.0.tar.xz holds, and how to make it: LARCH_BINARY=path/to/its/larch released_parts.py

It has all that 0.7.0's has, and M's runs. It also has what format 7 changed: large transactions of adds,
pieces and kills, a waiting lock that loses its right, and an expiry amid changes of leader.
"""

import contextlib
import tempfile
from pathlib import Path

import released_contention
import released_rights
from released import harness
from released_archive import running

FIXTURE = Path(__file__).with_name("0.9.0.tar.xz")

LARGE = """
db = larch.connect()
with db.atomic():
    for number in range(6000):
        db["PARTS"][number] = "a^b"
with db.atomic():
    for number in range(6000):
        db.increment(("SUMS", number % 1500), 2)
with db.atomic():
    for number in range(0, 6000, 2):
        db.kill(("PARTS", number))
        db.set_piece(("PARTS", number + 1), "c", "^", 2)
db.lock(("GONE",))
print("ready", flush=True)
input()
"""
LOSES_ITS_RIGHT = """
import contextlib, subprocess, threading, time
holder, waiter = larch.connect(), larch.connect()
holder.lock(("W",))
def wait():
    with contextlib.suppress(larch.Denied):
        waiter.lock(("W",))
thread = threading.Thread(target=wait)
thread.start()
time.sleep(1)
subprocess.run([*RIGHTS, "--write", "^H", "--write", "^S"], check=True, capture_output=True)
holder.unlock(("W",))
thread.join()
subprocess.run([*RIGHTS, "--everything"], check=True, capture_output=True)
print("ready", flush=True)
input()
"""


def add_rules_of_format_7(cluster, cleanup):
    def locked():
        return [lock["name"] for lock in cluster.listing("locks")]

    with running(cluster, LARGE):
        assert "^GONE" in locked()
    for server in cluster.followers():
        cluster.admin("member", "transfer", server.id)
    harness.wait_for(lambda: "^GONE" not in locked(), what="the expiry")
    rights = [harness.LARCH, "rights", "agent", "--dir", str(cluster.folder)]
    cleanup.enter_context(running(cluster, f"\nRIGHTS = {rights!r}{LOSES_ITS_RIGHT}"))
    assert "^W" not in locked()
    released_rights.add_runs(cluster)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="larch-") as scratch, contextlib.ExitStack() as stack:
        released_contention.make(Path(scratch), stack, FIXTURE, 7, add_rules_of_format_7)
