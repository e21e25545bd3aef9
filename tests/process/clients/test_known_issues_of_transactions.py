"""Transactions that hold up others."""

import threading
import time

from known_issues import known_issue, promised


@known_issue("The largest transactions of kills stop all other writes for seconds")
def test_the_largest_transaction_freezes_nobody(larch, cluster):
    with larch.connect(cluster.agents[0].socket, timeout=None) as db:
        with db.atomic():
            for number in range(262_000):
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
                db.kill(("OLD", number))
            saver.start()
        done.set()
        saver.join()
    promised(max(waits) < 0.25, max(waits))
