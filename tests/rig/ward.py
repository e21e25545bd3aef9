"""A main site and a standby, 20 ms apart, and writers whose every order can be accounted for."""

import contextlib
import importlib
import itertools
import random
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import wait_for
from testbed import Testbed


def client():
    """Imported late, since a sanitized build's can't be, and its tests are collected with these."""
    return importlib.import_module("stalls").larch


class Ward:
    """Writers that note each acknowledged order, and open another session when theirs has ended."""

    def __init__(self, bed):
        self.bed = bed
        self.main, self.standby = bed.servers_at("main"), bed.servers_at("standby")
        self.tiebreaker = bed.servers[-1]
        self.acknowledged = {}  # Each order's time, agent and session.
        self.is_closed = threading.Event()
        self.numbers = itertools.count(1)

    def work(self, agent):
        while not self.is_closed.wait(0.05):
            with contextlib.suppress(client().Error), client().connect(agent.socket, timeout=30) as db:
                while not self.is_closed.wait(0.002):
                    number = next(self.numbers)
                    db.set(("ORD", number), "given")
                    self.acknowledged[number] = time.monotonic(), agent, db.id

    def await_orders(self, *agents):
        since = time.monotonic()
        for agent in agents or self.bed.agents:
            wait_for(lambda: len(self.sessions_served(agent, since)) > 20, what=f"orders through {agent}")

    def sessions_served(self, agent, since, until=float("inf")):
        return [session for when, by, session in list(self.acknowledged.values())
                if by is agent and since < when < until]

    def lost(self):
        acknowledged = set(self.acknowledged)
        with client().connect(self.bed.agents[1].socket) as db:
            return {number for number in acknowledged if db.get(("ORD", number)) is None}

    def lists(self, servers=None):
        return [path.read_text() for server in servers or self.bed.servers for path in lists_of(server)]

    def roles(self):
        return [server["role"] for server in self.bed.status()["servers"]]

    def check_old_site_is_the_standby(self, regained=frozenset()):
        self.bed.await_sound()
        wait_for(lambda: self.roles()[:3] == ["replica"] * 3, what="the old site to stand by")
        text = "".join(self.lists())
        listed = orders_in(text) - regained
        lost = self.lost()
        assert lost == listed & set(self.acknowledged), f"lost, and not listed: {lost - listed}"
        assert "INCOMPLETE" not in text
        self.bed.admin("verify")


@contextlib.contextmanager
def busy_ward(folder, layout="vvv|rrr|t"):
    bed = Testbed(folder)
    with contextlib.ExitStack() as stack:
        pool = stack.enter_context(ThreadPoolExecutor(4))
        stack.callback(bed.stop)
        bed.start(layout, 2)
        ward = Ward(bed)
        writers = [pool.submit(ward.work, agent) for agent in 2 * bed.agents]
        stack.callback(ward.is_closed.set)
        ward.await_orders()
        yield ward
        ward.is_closed.set()
        for writer in writers:
            writer.result()
    bed.check_logs()


def orders_in(text):
    return set(map(int, re.findall(r'^set \^ORD\((\d+)\)="given"$', text, re.MULTILINE)))


def lists_of(server):
    return sorted(server.data.glob("lost-writes-*.txt"))


def cut_power(servers):
    for server in servers:
        server.pause()
    for server in servers:
        server.kill()
        server.lose_unsynced(random.Random(server.id))
        server.forget_boot()


def start(servers):
    for server in servers:
        server.start()
