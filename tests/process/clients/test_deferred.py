"""Deferred writes and covered locks, through Python and so through C and C++."""

import asyncio
import threading
import time
from contextlib import contextmanager

import pytest


@contextmanager
def frozen(processes):
    for process in processes:
        process.pause()
    try:
        yield
    finally:
        for process in processes:
            process.resume()


def test_a_scope_runs_ahead_of_frozen_servers_and_only_its_end_waits(larch, shared, db, other):
    plain_set = threading.Thread(target=db.set, args=(("PLAIN",), 1))
    assert db.lock(("PAT", 7))
    with db.deferred():
        with frozen(shared.servers.values()):
            with db["PAT", 7, "ORD"].lock(timeout=0):
                db["PAT"][7] = {"name": "Ada"}
                db.set_piece(("PAT", 7, "ORD"), "b", "^", 2)
            with pytest.raises(larch.Invalid):
                db.set(("not a name",), 1)
            db.unlock(("PAT", 7))
            plain_set.start()
            plain_set.join(0.2)
            assert plain_set.is_alive()
        assert db.get(("PAT", 7, "ORD")) == b"^b"
        db.set(("PAT", 7, "last"), db.increment(("N",)))
    plain_set.join()
    assert other["PAT", 7].to_dict() == {"name": b"Ada", "ORD": b"^b", "last": b"1"}
    assert other.lock(("PAT",), timeout=0)


def test_writes_leave_without_a_barrier(db, other):
    with db.deferred():
        db.set(("A",), 1)
        deadline = time.monotonic() + 30
        while not other["A"]:
            assert time.monotonic() < deadline


def test_a_scope_of_any_length_is_whole(db, other):
    with db.deferred():
        for number in range(40000):
            db.set(("A", number % 20000), number)
    assert other["A"].to_dict() == {number: b"%d" % (number + 20000) for number in range(20000)}


def fail_a_write_under_a_lock(larch, db):
    with pytest.raises(larch.Expired, match="over the limit"):
        with db.deferred(), db.lock(("PAT", 7)):
            db.set(("PAT", 7, 1), "acknowledged")
            db.barrier()
            db.set_extract(("PAT", 7, 2), "x", 2 << 20)
            db.set(("PAT", 7, 3), "later")


def test_a_failed_write_ends_the_session_and_warns_the_next_holder(larch, db, other):
    fail_a_write_under_a_lock(larch, db)
    assert other.lock(("PAT", 7), timeout=30).after_expiry
    assert other["PAT", 7].to_dict() == {1: b"acknowledged"}


def test_a_close_after_a_failed_write_frees_the_lock_with_the_warning(larch, db, other):
    fail_a_write_under_a_lock(larch, db)
    db.close()
    assert other.lock(("PAT", 7), timeout=0).after_expiry
    assert other["PAT", 7].to_dict() == {1: b"acknowledged"}


def test_a_covered_lock_outlives_its_cover(db, other):
    fence = db.lock(("PAT", 7)).fence
    assert db.lock(("PAT", 7, "ORD")).fence == fence
    db.unlock(("PAT", 7))
    assert other.lock(("PAT", 7, "name"), timeout=0) and not other.try_lock(("PAT", 7, "ORD"))
    db.unlock(("PAT", 7, "ORD"))
    assert other.lock(("PAT", 7), timeout=0)


@pytest.mark.parametrize("last", [[], [("OTHER",)]], ids=["covered", "sent"])
def test_a_locks_count_stops_at_its_limit(larch, db, other, last):
    for times in [1, *[1024] * 63, 1022]:  # That makes 65,535.
        db.lock([("PAT", 7)] * times)
    with pytest.raises(larch.LimitExceeded):
        db.lock([("PAT", 7), *last])
    assert other.lock(("OTHER",), timeout=0)
    db.unlock(("PAT", 7))
    assert db.lock(("PAT", 7))


def test_reads_see_their_own_writes_and_every_acknowledged_one(db, other):
    db["DD"][1] = {"mine": 0, "theirs": 0}
    both = [("DD", 1, "mine"), ("DD", 1, "theirs")]
    with db.deferred():
        for theirs in range(50):
            other.set(both[1], theirs)
            for mine in range(10):
                db.set(both[0], mine)
                assert [int(db.get(ref)) for ref in both] == [mine, theirs]
                assert db.order(("DD", 1, "")) == "mine"


def test_no_read_takes_effect_before_its_sessions_write(db, other):
    db.set(("RUN",), 1)
    with db.deferred():
        for job in range(200):
            db.set(("Q", job), "job")
            assert db.data(("RUN",)) and other.data(("Q", job))


def test_a_scope_in_asyncio(larch, shared, other):
    async def main():
        async with await larch.aio.connect(shared.agents[0].socket) as db, db.deferred():
            with frozen(shared.servers.values()):
                await db.set(("A",), 1)

    asyncio.run(main())
    assert other.get(("A",)) == b"1"
