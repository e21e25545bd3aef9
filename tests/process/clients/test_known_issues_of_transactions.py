"""Transactions that hold up others."""

import threading
import time

import pytest

from known_issues import known_issue, promised


@known_issue("The largest transactions stop all other writes for seconds")
@pytest.mark.parametrize("kind", ["kills", "globals"])
def test_the_largest_transaction_freezes_nobody(larch, cluster, kind):
    with larch.connect(cluster.agents[0].socket, timeout=None) as db:
        with db.atomic():
            for number in range(262_000 if kind == "kills" else 0):
                db.set(("OLD", number, 0), "x")
        waits, done = [], threading.Event()

        def save():
            while not done.is_set():
                began = time.monotonic()
                cluster.client("set", "^PAT(7)", 1)
                waits.append(time.monotonic() - began)

        saver = threading.Thread(target=save)
        with db.atomic():
            for number in range(262_000):
                db.kill(("OLD", number)) if kind == "kills" else db.set((f"G{number}", number), "x")
            saver.start()
        done.set()
        saver.join()
    promised(max(waits) < 0.25, max(waits))
