#!/usr/bin/env python3
"""A Python program that keeps books in ^Ledger, and records every step for books.py to replay.

A book is a subtree. Each step in it takes a place by incrementing the book's own node, so the record has the
order in which the steps claim to have happened.
"""

import contextlib
import itertools
import json
import os
import signal
import sys
import threading
import time
import zlib
from random import Random

import larch

BLOCK_BOOKS = range(100, 104)
TICKET_BOOKS = range(200, 212)
TURN_BOOKS = range(300, 306)
SIGNATURE = [9]  # Names the last step, so that one whose answer was lost can be found.
ROWS, COLUMNS = 4, 1200  # Of a tree that is merged, which takes about ten steps to copy.

numbers = itertools.count(time.time_ns() // 1000 * 100)
stopping = threading.Event()


def digest(nodes):
    return zlib.crc32(repr(nodes).encode())


def with_room(call):
    """While the disks are nearly full a write is refused, which must leave no trace."""
    while True:
        try:
            return call()
        except larch.Unavailable:
            time.sleep(0.05)


class Step:
    def __init__(self, record, kind, book):
        self.id = next(numbers)
        self.root = ("Ledger", book)
        self.is_placed = False
        self._record = record
        self.note("begin", kind, book)

    def note(self, *event):
        os.write(self._record, json.dumps([time.time(), self.id, *event]).encode() + b"\n")

    def place(self, number):
        self.is_placed = True
        self.note("place", number)

    def take_place(self, db):
        self.place(with_room(lambda: db.increment(self.root)))

    def do(self, db, verb, path, *words):
        self.note("call", verb, path, *words)
        self.note("answer", with_room(lambda: self._call(db, verb, (*self.root, *path), *words)))

    def _call(self, db, verb, ref, word=None, limit=None):
        match verb:
            case "get":
                value = db.get(ref)
                return value and int(value)
            case "data":
                return db.data(ref)
            case "order":
                return db.order(ref, word)
            case "query":
                found = db.query(ref, word) or ()
                return found[2:] if found[:2] == self.root else []
            case "walk":
                while True:
                    with contextlib.suppress(larch.ViewLost):
                        nodes = itertools.islice(db.walk(ref, reverse=word), limit)
                        return digest([(key[2:], int(value)) for key, value in nodes])
            case "add":
                total = db.increment(ref, word)
                return total if isinstance(total, int) else None
            case "fill":
                db[ref].update(dict.fromkeys(range(1, limit + 1), word))
            case "merge":
                db.merge(ref, (*self.root, *word))
            case "fail":
                try:
                    db.set_extract(ref, "x", 2 << 20)
                except larch.LimitExceeded:
                    return "refused"
            case "set":
                db.set(ref, word)
            case "kill":
                db.kill(ref)
            case "zkill":
                db.zkill(ref)


class Clerk:
    """One thread, with one session after another."""

    def __init__(self, record, sockets, random):
        self._record = record
        self._sockets = sockets
        self._random = random

    def work(self, job):
        while not stopping.is_set():
            with contextlib.suppress(larch.Expired, larch.OutcomeUnknown), self._connect(0) as db:
                job(self, db)

    def _connect(self, which):
        return larch.connect(self._sockets[which], timeout=None)

    @contextlib.contextmanager
    def _step(self, kind, book):
        step = Step(self._record, kind, book)
        try:
            yield step
            step.note("end", "ok")
        except (larch.ConditionFailed, larch.Expired, larch.LimitExceeded, larch.Unavailable) as error:
            step.note("end", "unknown" if step.is_placed else "refused", repr(error))
            if isinstance(error, larch.Expired):
                raise
        time.sleep(self._random.uniform(0, 0.02))

    def _favourites(self, books):
        """Sessions mostly keep to one book for a while, so that escrow answers and caches fill."""
        while not stopping.is_set():
            yield from [self._random.choice(books)] * self._random.randint(1, 12)

    def _read(self, path):
        back = self._random.random() < 0.5
        return self._random.choice([
            ("get", path), ("data", path[:self._random.randint(1, len(path))]), ("order", path, back),
            ("query", path, back), ("walk", path[:-1] or path, back, self._random.choice([1, 3, 5000]))])

    def _write(self, path):
        value = self._random.randrange(1, 10 ** 6)
        return self._random.choice([*[("set", path, value)] * 3, ("add", path, value), ("zkill", path),
                                    ("kill", path[:self._random.randint(1, len(path))])])

    def _edit(self, step, db):
        step.do(db, "get", SIGNATURE)
        step.do(db, "set", SIGNATURE, step.id)
        for _ in range(self._random.randint(1, 8)):
            path = [self._random.randint(1, 3) for _ in range(self._random.randint(1, 3))]
            step.do(db, *self._random.choice([self._read, self._write])(path))

    def blocks(self, db):
        """Half are unsigned, so that only what they read keeps them apart."""
        for book in self._favourites(BLOCK_BOOKS):
            with self._step("block", book) as step:
                with db.atomic() as block:
                    if self._random.random() < 0.5:
                        self._edit(step, db)
                    else:
                        step.do(db, *self._read([self._random.randint(1, 3), self._random.randint(1, 3)]))
                        step.do(db, *self._write([self._random.randint(1, 3), self._random.randint(1, 3)]))
                    db.add(step.root)
                step.place(block.sums[-1])

    def tickets(self, db):
        for book in self._favourites(TICKET_BOOKS):
            with self._step("ticket", book) as step:
                step.take_place(db)

    def turns(self, db):
        for book in self._favourites(TURN_BOOKS):
            with self._step("turn", book) as step, db.deferred():
                grant = db.lock(step.root)
                step.note("grant", grant.fence, grant.after_expiry)
                step.take_place(db)
                self._edit(step, db)
                if self._random.random() < 0.03:
                    step.do(db, "fail", [8])
                    time.sleep(0.0012)  # So that the rest is another batch.
                    step.do(db, "set", [7], step.id)
                step.note("unlock")
                db.unlock(step.root)

    def merges(self, db):
        """It writes into merges that are still being copied, and often reads through another agent."""
        book, random = next(numbers), self._random

        def leaf():
            return [random.randint(1, 3), random.randint(1, ROWS), random.choice([1, 2, 600, COLUMNS, 2000])]

        with self._connect(1) as other:
            while not stopping.is_set():
                with self._step("merge", book) as step:
                    step.take_place(db)
                    source, destination = random.sample([1, 2, 3], 2)
                    for row in range(1, ROWS + 1):
                        if random.random() < 0.1 or not db.data((*step.root, source, row)):
                            step.do(db, "fill", [source, row], random.randrange(1, 10 ** 6), COLUMNS)
                    step.do(db, "merge", [destination], [source])
                    for _ in range(random.randint(0, 6)):
                        step.do(db, *self._write(leaf()))
                        step.do(random.choice([db, other]), *self._read(leaf()))
                time.sleep(random.choice([0, 0.2, 0.4]))  # Each restore has to copy them all again.


def main():
    path, seed, jobs, *sockets = sys.argv[1:]
    signal.signal(signal.SIGTERM, lambda *_: stopping.set())
    threading.excepthook = lambda failure: (sys.excepthook(*failure[:3]), os._exit(1))
    record = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    threads = [threading.Thread(target=Clerk(record, sockets, Random(f"{seed} {path[-12:]} {number}")).work,
                                args=[getattr(Clerk, job)]) for number, job in enumerate(jobs.split(","))]
    for thread in threads:
        thread.start()
    while not stopping.is_set():
        time.sleep(0.1)  # A signal that another thread gets wouldn't wake a join.
    for thread in threads:
        thread.join()


if __name__ == "__main__":
    main()
