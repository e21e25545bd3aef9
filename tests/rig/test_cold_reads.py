"""Every kind of read needs the leader's disk, while that fails or holds damaged blocks."""

import contextlib
import hashlib
import importlib
import threading
from concurrent.futures import ThreadPoolExecutor
from random import Random

import pytest

from cluster import wait_for
from damage import flip_bit, zero_block
from testbed import BUILD, Testbed

ROWS, COLUMNS = 1000, 100  # 90 MB, which is more than the servers' memory.


@pytest.fixture
def larch(monkeypatch):
    """Not imported as the tests are collected, since Python can't load a build that has sanitizers."""
    monkeypatch.syspath_prepend(BUILD / "python")
    return importlib.import_module("larch")


def row(number):
    return {column: hashlib.shake_128(b"%d,%d" % (number, column)).digest(900)
            for column in range(1, COLUMNS + 1)}


def check_a_row(db, number, copy):
    def merged():
        db.merge(copy, ("Big", number))
        return db[copy].to_dict() == row(number)

    checks = [lambda: db.get(("Big", number, 7)) == row(number)[7],
              lambda: db.data(("Big", number)) == 10,
              lambda: db.order(("Big", number)) == number + 1,
              lambda: db.order(("Big", number), reverse=True) == number - 1,
              lambda: db.query(("Big", number, COLUMNS)) == ("Big", number + 1, 1),
              lambda: db["Big"][number].to_dict() == row(number),
              merged]
    assert checks[number % len(checks)](), f"row {number} was misread"


def keep_reading(larch, socket, seed, done):
    random = Random(seed)
    with larch.connect(socket, timeout=120) as db:
        while not done.is_set():
            with contextlib.suppress(larch.ViewLost):
                check_a_row(db, random.randrange(2, ROWS), ("Copy", seed))


@contextlib.contextmanager
def damaged_tables(server, random):
    """Beyond mending, and a read must be what finds it."""
    (server.data / "pause-scrub").touch()
    for table in server.data.glob("store-????????/*.sst"):
        with contextlib.suppress(FileNotFoundError), table.open("r+b", buffering=0) as file:
            size = table.stat().st_size
            table.with_suffix(".parity").unlink(missing_ok=True)
            for _ in range(size >> 18):
                random.choice([flip_bit, zero_block])(file.fileno(), random.randrange(size), random)
    yield


def failing_reads(server, _random):
    return server.failing("read", one_in=20)


@pytest.mark.parametrize("harm", [damaged_tables, failing_reads])
def test_a_leader_stops_rather_than_answer_from_a_bad_disk(tmp_path_factory, larch, harm):
    bed, done, random = Testbed(tmp_path_factory.mktemp("rig")), threading.Event(), Random(1)
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(bed.stop)
        bed.start(servers=3, agents=2)
        with larch.connect(bed.agents[0].socket, timeout=120) as db:
            for number in range(1, ROWS + 1):
                db["Big"][number].update(row(number))
        pool = cleanup.enter_context(ThreadPoolExecutor())
        cleanup.callback(done.set)
        readers = [pool.submit(keep_reading, larch, agent.socket, seed, done)
                   for seed, agent in enumerate(bed.agents)]
        for _ in range(4):
            leader = bed.leader()
            with leader.with_bad_disk():
                with harm(leader, random):
                    wait_for(lambda: not leader.running, what="the leader to stop")
                bed.await_sound()
        done.set()
        for reader in readers:
            reader.result()
        bed.admin("verify", "--timeout", 60)
        bed.check_logs()
