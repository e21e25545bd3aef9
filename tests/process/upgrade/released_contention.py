#!/usr/bin/env python3
"""What 0.7.0.tar.xz holds, and how to make it: LARCH_BINARY=path/to/its/larch released_contention.py

Its log has blocks that conflict, lists of locks, timeouts and deadlocks. What that release itself showed of
the tree and the locks is kept beside it. It ends in a crash, with locks held, shared and awaited.
"""

import asyncio
import contextlib
import tempfile
import threading
from pathlib import Path

import released
from released import harness, nodes
from released_archive import running

from archiving import archiving  # Importing `released` has put it on the path.

FIXTURE = Path(__file__).with_name("0.7.0.tar.xz")

CONTEND = """
import contextlib, random, threading, collections
seen = collections.Counter()
def work(seed):
    dice, db = random.Random(seed), larch.connect()
    name = lambda: ("L", *[dice.randrange(3) for _ in range(dice.randrange(1, 3))])
    for turn in range(60):
        try:
            for _ in range(2):
                names = [name() for _ in range(dice.randrange(1, 3))]
                if not db.lock(names, timeout=dice.choice([0, 0.03, 1]), shared=dice.random() < 0.3):
                    seen["timeout"] += 1
            with db.atomic():
                queue = db["Q"][dice.randrange(2)]
                jobs = queue.to_dict()
                queue[len(jobs)] = f"{seed},{turn}"
                db["SUM"].value = int(db["SUM"].value or 0) + len(db["BIG"].to_dict())
            with db.deferred(), db["D"][seed % 2].lock():
                db["D"][seed % 2][seed][turn] = "v"
        except larch.Error as error:
            seen[type(error).__name__] += 1
        db.unlock_all()
    db.close()
threads = [threading.Thread(target=work, args=[seed]) for seed in range(8)]
[thread.start() for thread in threads]
[thread.join() for thread in threads]
timeouts = seen["timeout"] + seen["LockTimeout"]
assert min(timeouts, seen["Deadlock"], seen["ConditionFailed"] + seen["Conflict"]) > 0, seen
print("ready", flush=True)
input()
"""
HOLD = """
import threading, time
first, second, third, fourth = [larch.connect() for _ in range(4)]
first.lock([("H", 1), ("H", 1), ("H", 2, 2)])
first.lock(("S",), shared=True)
second.lock(("S", 1), shared=True)
for db, names in (third, [("H",)]), (fourth, [("H", 3), ("S", 1, 1)]):
    threading.Thread(target=db.lock, args=[names]).start()
    time.sleep(0.3)
print("ready", flush=True)
input()
"""


def locks_of(cluster):
    return sorted([lock["name"], lock["session"], lock["count"]] for lock in cluster.listing("locks"))


def tree_of(cluster):
    return cluster.client("extract").splitlines()[2:]


def make(folder, cleanup, fixture=FIXTURE, form=5, add_more=lambda cluster, cleanup: None):
    threading.Thread(target=asyncio.run, args=[released.relay_slowly()], daemon=True).start()
    cluster = released.configured(folder, listen_from=released.FIRST_PORT + 10)
    harness.larch("init", "--config", cluster.config, "--id", 1, 2, 3)
    cleanup.callback(cluster.stop)
    cluster.start()
    harness.wait_for(lambda: all(each["counters"]["format"] == form for each in cluster.status()["servers"]))
    cluster.client("load", "-", input="\n".join(["label", "ZWR", *nodes("BIG", range(600)), ""]))
    cleanup.enter_context(running(cluster, HOLD))

    with archiving(cluster, folder / "backups") as archive:
        cleanup.enter_context(running(cluster, CONTEND))
        add_more(cluster, cleanup)
        facts = {"tree": tree_of(cluster), "locks": locks_of(cluster)}
        archive.catch_up()
    for server in cluster.servers.values():
        server.kill()
    cluster.stop()
    released.pack(fixture, cluster, facts)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="larch-") as scratch, contextlib.ExitStack() as stack:
        make(Path(scratch), stack)
