"""The chart edit, from Python and C++ at once and in each style, while leaders are killed."""

import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, nullcontext
from functools import partial
from pathlib import Path

from cluster import LARCH, wait_for

STYLES = ["plain", "deferred", "block"]


def edit(db, patient, label):
    with db["PAT", patient].lock():
        orders = int(db["PAT", patient].value or 0)
        order = db["ORD"].increment()
        with db.atomic():
            db["ORD", order] = label
            db["PAT", patient, order] = ""
        db["PAT", patient] = orders + 1
    return order


def test_no_order_is_lost_or_doubled_as_leaders_are_killed(larch, cluster):
    socket, stop = cluster.agents[0].socket, threading.Event()

    def from_python(style, saved):
        with larch.connect(socket, timeout=None) as db:
            while not stop.is_set():
                label = f"python {style} {len(saved)}"
                work = partial(edit, db, len(saved) % 3, label)
                with db.deferred() if style == "deferred" else nullcontext():
                    order = db.transact(lambda block: work()) if style == "block" else work()
                saved.append((order, label.encode()))

    def from_cpp(program, saved):
        for line in program.stdout:
            order, label = line.strip().split(maxsplit=1)
            saved.append((int(order), label))
        assert program.wait() == 0

    def await_progress():
        goals = {clerk: len(saved) + 5 for clerk, saved in clerks.items()}
        wait_for(lambda: all(len(clerks[clerk]) >= goal or clerk.done() for clerk, goal in goals.items()))

    clerks = {}
    with ThreadPoolExecutor(2 * len(STYLES)) as threads, ExitStack() as endings:
        endings.callback(stop.set)
        for style in STYLES:
            program = subprocess.Popen([Path(LARCH).parent / "chart_edits", style], env=cluster.environment(),
                                       stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            endings.callback(program.stdin.close)
            for clerk in partial(from_python, style), partial(from_cpp, program):
                saved = []
                clerks[threads.submit(clerk, saved)] = saved
        for _ in range(3):
            await_progress()
            leader = cluster.leader()
            leader.kill()
            await_progress()
            leader.start()
            cluster.await_sound()

    for clerk in clerks:
        clerk.result()
    told = sorted(order for saved in clerks.values() for order in saved)
    with larch.connect(socket) as db:
        assert list(db["ORD"].items()) == told and int(db["ORD"].value) == len(told)
        charts = [([order for order, _ in chart.items()], int(chart.value)) for chart in db["PAT"]]
    assert all(len(orders) == count for orders, count in charts)
    assert sorted(order for orders, _ in charts for order in orders) == [order for order, _ in told]
