#!/usr/bin/env python3
"""Times a queue's consumer, a header lock and a contended file, with writes awaited or deferred.

The servers are 2 ms from each other and from the agents. The programs are Python, one call at a time, and
each run checks what it read and what it left.
Build first: cmake --build build --target product peer-bench delay-relay
"""

import argparse
import contextlib
import multiprocessing
import os
import random
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from machines import BenchError, Machines
from systems import Larch, Programs

BUILD = Path(os.environ.get("LARCH_BUILD", Path(__file__).resolve().parents[1] / "build"))
sys.path.insert(0, str(BUILD / "python"))
import larch  # noqa: E402

WAYS = ["awaited", "deferred"]
BACKLOG = 100_000
PRODUCED_PER_SECOND = 2000


def scope(db: larch.Session, way: str) -> contextlib.AbstractContextManager[None]:
    return contextlib.nullcontext() if way == "awaited" else db.deferred()


def require(condition: object, what: str) -> None:
    if not condition:
        raise BenchError(what)


def until(end: float) -> Iterator[None]:
    while time.time() < end:
        yield


def produce(socket: Path, name: str, end: float) -> int:
    number, start = BACKLOG, time.time()
    with larch.connect(socket) as db, db.deferred():
        for _ in until(end):
            time.sleep(max(0, start + (number - BACKLOG) / PRODUCED_PER_SECOND - time.time()))
            number += 1
            db.set((name, number), f"message {number}")
    return number


def consume(socket: Path, name: str, way: str, end: float) -> int:
    taken = 0
    with larch.connect(socket) as db, scope(db, way):
        for _ in until(end):
            if (head := db.order((name, ""))) is not None:
                taken += 1
                require(head == taken and db.get((name, head)) == b"message %d" % taken, "a wrong message")
                db.kill((name, head))
    return taken


def queue(cluster: Larch, pool: ProcessPoolExecutor, name: str, way: str, seconds: float) -> float:
    """One consumer takes the head of a long queue, which a producer on another machine extends."""
    with larch.connect(cluster.socket(0)) as db:
        db[name].update({number: f"message {number}" for number in range(1, BACKLOG + 1)}, atomic=False)
        start = time.time()
        produced = pool.submit(produce, cluster.socket(1), name, start + seconds)
        taken = pool.submit(consume, cluster.socket(2), name, way, start + seconds).result()
        took = time.time() - start
        last = produced.result()
        require([node.subscript for node in db[name]] == list(range(taken + 1, last + 1)), "a wrong queue")
    return taken / took


def take_turn(db: larch.Session, name: str, _chooser: random.Random) -> None:
    """A header lock with 25 writes inside."""
    with db.lock((name, 0)):
        number = int(db.get((name, 0)) or 0) + 1
        db.set((name, 0), number)
        for field in range(24):
            db.set((name, number, field), "x")


def add_record(db: larch.Session, name: str, chooser: random.Random) -> None:
    """As FileMan adds one: it reads the dictionary, the record and the indexes between its writes."""
    with db.lock((name, 0)):
        number = int(db.get((name, 0)) or 0) + 1
        db.set((name, 0), number)
    with db.lock((name, number)):
        require(db.data((name, number)) == 0, "a number was given out twice")
        for field in range(5):
            value = f"{chooser.random():.6f}"
            require(db.get(("DD", field)) == b"field", "a wrong dictionary")
            db.set((name, number, field), value)
            require(db.get((name, number, field)) == value.encode(), "a write was not seen")
            db.order((name, f"X{field}", value))
            db.set((name, f"X{field}", value, number), "")


Action = Callable[[larch.Session, str, random.Random], None]


def repeat(action: Action, socket: Path, name: str, way: str, end: float) -> int:
    done, chooser = 0, random.Random()
    with larch.connect(socket) as db:
        for _ in until(end):
            with scope(db, way):
                action(db, name, chooser)
            done += 1
    return done


def contend(action: Action, programs: int, failover: bool = False) -> Callable[..., float]:
    def measure(cluster: Larch, pool: ProcessPoolExecutor, name: str, way: str, seconds: float) -> float:
        end = time.time() + seconds
        runs = [pool.submit(repeat, action, cluster.socket(each), name, way, end) for each in range(programs)]
        if failover:
            time.sleep(seconds / 2)
            leader = cluster.leader()
            cluster.machines.stop(f"server-{leader}")
            cluster.start_server(leader)
        done = sum(each.result() for each in runs)
        with larch.connect(cluster.socket(0)) as db:
            numbers = [node.subscript for node in db[name] if isinstance(node.subscript, int)]
        require(numbers == list(range(done + 1)), "a record is missing")
        return done / seconds

    return measure


CASES: dict[str, Callable[..., float]] = {
    "queue": queue,
    "header": contend(take_turn, 8),
    "add-alone": contend(add_record, 1),
    "add": contend(add_record, 16),
    "add-failover": contend(add_record, 16, failover=True),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--ways", nargs="+", choices=WAYS, default=WAYS)
    parser.add_argument("--seconds", type=float, default=4)
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        machines = Machines(Path(stack.enter_context(tempfile.TemporaryDirectory())), BUILD / "delay-relay")
        stack.callback(machines.close)
        cluster = Larch(machines, Programs(BUILD, BUILD / "larch", BUILD / "peer-bench"))
        cluster.start_trip_servers()
        cluster.start()
        os.sched_setaffinity(0, machines.cores.clients)
        pool = stack.enter_context(ProcessPoolExecutor(16, multiprocessing.get_context("spawn")))
        list(pool.map(time.sleep, [0.5] * 16))  # Starts them all.
        trip_ms = cluster.trip_ms()
        with larch.connect(cluster.socket(0)) as db:
            db["DD"] = dict.fromkeys(range(5), "field")
        print(f"A trip is {trip_ms:.2f} ms.")
        print("| Case | Writes | A second | Trips each |")
        for number, (case, way) in enumerate((case, way) for case in options.cases for way in options.ways):
            rate = CASES[case](cluster, pool, f"F{number}", way, options.seconds)
            print(f"| {case} | {way} | {rate:.0f} | {1000 / rate / trip_ms:.2f} |", flush=True)


if __name__ == "__main__":
    try:
        main()
    except BenchError as error:
        sys.exit(f"deferred.py: {error}")
