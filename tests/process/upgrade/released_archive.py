#!/usr/bin/env python3
"""What 0.6.0.tar.xz holds, and how to make it: LARCH_BINARY=path/to/that/release's/larch released_archive.py

Its log has a deferred batch, a failed one, a mass expiry and two large merges, the second cut off by a crash.
"""

import asyncio
import contextlib
import subprocess
import sys
import tempfile
import threading
from pathlib import Path

import released
from released import MERGED, harness, nodes

from archiving import archiving  # Importing `released` has put these on the path.
from load import lock_holder

FIXTURE = Path(__file__).with_name("0.6.0.tar.xz")
CRASHED, LOCKS_EACH = 400, 8
DEFERRED = range(25)

BATCHES = f"""
with larch.connect() as db, db.deferred(), db["D"].lock():
    for number in range({len(DEFERRED)}):
        db["D"][number] = "v"
doomed, heir = larch.connect(), larch.connect()
doomed.lock(("F",))
try:
    with doomed.deferred():
        doomed.set_piece(("F", 1), "x", "^", 2_000_000)
except larch.Expired:
    # That release ended the locks at once, so this needs no wait.
    heir.set(("F", "warned"), int(heir.lock(("F",), timeout=0).after_expiry))
print("ready", flush=True)
input()
"""
CROWD = f"""
crowd = [larch.connect() for _ in range({CRASHED})]
for number, db in enumerate(crowd):
    db.lock([("X", number, lock) for lock in range({LOCKS_EACH})])
    db.increment(("N",))
print("ready", flush=True)
input()
"""


def tree(moment):
    """As `larch extract` gives it, at "backup", "expired", "merging" or "crash"."""
    stage = ["backup", "expired", "merging", "crash"].index(moment)
    return [*nodes("A", range(MERGED)),
            *nodes("B", range(MERGED) if stage >= 2 else []),
            *nodes("C", range(MERGED) if stage >= 3 else []),
            *nodes("D", DEFERRED if stage in (1, 2) else []),
            *(['^F("warned")="1"', f'^N="{CRASHED + 1}"'] if stage >= 1 else [])]


@contextlib.contextmanager
def running(cluster, program):
    """A Python program, from when it says that it is ready until it is killed."""
    environment = {**cluster.environment(), "PYTHONPATH": str(Path(harness.LARCH).parent / "python")}
    with subprocess.Popen([sys.executable, "-c", "import larch" + program], env=environment, text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline() == "ready\n"
            yield process
        finally:
            process.kill()


def tell(shell, line):
    print(line, 'write "done",!', file=shell.stdin, flush=True)
    assert shell.stdout.readline() == "done\n"


def make(folder, cleanup):
    threading.Thread(target=asyncio.run, args=[released.relay_slowly()], daemon=True).start()
    cluster = released.configured(folder, listen_from=released.FIRST_PORT + 10)
    harness.larch("init", "--config", cluster.config, "--id", 1, 2, 3)
    cleanup.callback(cluster.stop)
    cluster.start()
    harness.wait_for(lambda: all(each["counters"]["format"] == 4 for each in cluster.status()["servers"]))
    cluster.client("load", "-", input="\n".join(["label", "05-JAN-2027 12:00:00 ZWR", *tree("backup"), ""]))

    with archiving(cluster, folder / "backups") as archive:
        heir = cleanup.enter_context(running(cluster, BATCHES))
        with running(cluster, CROWD):
            holder, _ = cleanup.enter_context(lock_holder(cluster, "^X"))
        tell(holder, "set ^N=$incr(^N)")
        moments = {"expired": archive.catch_up()}
        tell(holder, "merge ^B=^A")
        archive.catch_up()
        moments["merging"] = archive.history("^B")[0]["entry"] + 2

    cluster.client("kill", "^D")
    tell(holder, "merge ^C=^A")
    for server in cluster.servers.values():
        server.kill()
    cluster.stop()
    released.pack(FIXTURE, cluster, {"heir": heir.pid, "holder": holder.pid, **moments})


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="larch-") as scratch, contextlib.ExitStack() as stack:
        make(Path(scratch), stack)
