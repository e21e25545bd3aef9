"""The rules of the client's queue."""

import asyncio
import os
import subprocess
import sys
from contextlib import suppress

import pytest

from cluster import LARCH


@pytest.mark.parametrize("names", [("BUSY",), ("not a name",), ("A", float("nan"))])
def test_a_write_that_is_gathered_behind_a_second_lock_is_aborted(larch, in_asyncio, other, names):
    async def save(db):
        return await asyncio.gather(db.lock(("FREE",)), db.lock(names, 0), db.set(("A",), 1),
                                    return_exceptions=True)

    assert other.lock(("BUSY",))
    first, second, write = in_asyncio(save)
    assert isinstance(first, larch.Grant) and not isinstance(second, larch.Grant)
    assert isinstance(write, larch.Aborted) and not other["A"]


def test_tasks_that_try_their_locks_again_do_not_abort_each_other_for_ever(larch, in_asyncio, other):
    async def edit(db, name):
        while True:
            with suppress(larch.Aborted):
                return await db.try_lock((name,))

    assert other.lock(("BUSY",))
    names = ["BUSY", "A", "B", "BUSY", "C"]
    assert in_asyncio(lambda db: asyncio.gather(*(edit(db, name) for name in names))) == [
        name != "BUSY" for name in names]


def test_cancelled_tasks_leave_no_lock_and_hold_nobody_up(in_asyncio, other):
    async def work(db):
        async with db.lock(("A",)):
            endless = asyncio.create_task(db.lock([("A",), ("BUSY",)]))
            queued = asyncio.create_task(db.lock(("B",)))
            await asyncio.sleep(0)
            queued.cancel()
            await asyncio.wait([queued])
            assert not endless.done()
            endless.cancel()
        assert other.lock([("A",), ("B",)], timeout=0)

    assert other.lock(("BUSY",))
    in_asyncio(work)


def test_a_long_walk_is_read_before_the_kill_behind_it(in_asyncio, db):
    db["Q"].update(dict.fromkeys(range(400), "x" * 1000))
    tree, _ = in_asyncio(lambda session: asyncio.gather(session["Q"].to_dict(), session["Q"].kill()))
    assert len(tree) == 400 and not db["Q"]


REFUSED = {
    "nan": lambda db, block: db.set(("A", 2), float("nan")),
    "none": lambda db, block: db.set(("A", 2), None),
    "merge": lambda db, block: db.merge(("A", 2), ("A",)),
    "replace": lambda db, block: db["A", 2].replace({1: float("inf")}),
    "batches": lambda db, block: db["A", 2].update({1: float("inf")}, atomic=False),
    "condition": lambda db, block: block.expect(("A", 2), float("nan")),
}


@pytest.mark.parametrize("name", REFUSED)
def test_a_write_that_python_refuses_fails_its_block(larch, db, name):
    with pytest.raises(larch.Invalid), db.atomic() as block:
        db.set(("A", 1), 1)
        with suppress(larch.Invalid, TypeError):
            REFUSED[name](db, block)
    assert not db["A"]


def test_a_nodes_lock_is_true_only_if_it_is_held(in_asyncio, db, other):
    async def work(session):
        call = session["B"].lock()
        with pytest.raises(TypeError):
            bool(call)
        assert await call and not other.try_lock(("B",))

    assert db["A"].lock(timeout=5) and not other.try_lock(("A",))
    in_asyncio(work)


def test_an_exit_in_an_asyncio_scope_waits_for_the_barrier(larch, shared):
    async def main():
        db = await larch.aio.connect(shared.agents[0].socket, timeout=3)
        shared.agents[0].pause()
        try:
            with pytest.raises(larch.OutcomeUnknown):
                async with db.deferred():
                    await db.set(("A",), 1)
                    sys.exit()
        finally:
            shared.agents[0].resume()
        with suppress(larch.OutcomeUnknown):
            await db.close()

    asyncio.run(main())


@pytest.mark.parametrize("depth", ["near", "far" * 40], ids=["near", "far"])
def test_a_relative_socket_stays_that_of_its_folder(larch, shared, folder, monkeypatch, depth):
    here, there = folder / depth, folder / "there"
    for place in here, there:
        place.mkdir()
    (there / "socket").touch()
    (here / "socket").symlink_to(shared.agents[0].socket)
    monkeypatch.chdir(here)
    with larch.connect("socket") as db:
        monkeypatch.chdir(there)
        with pytest.raises(larch.Unavailable):
            larch.connect("socket", timeout=0.1)
        shared.agents[0].kill()
        shared.agents[0].start()
        assert db.increment(("N",)) == 1


def test_a_relative_socket_needs_no_way_through_its_folders_parents(larch, shared, folder):
    program = """
import larch, os
os.chmod("..", 0)
if os.geteuid() == 0:
    os.setuid(65534)
larch.connect("./agent", timeout=10).set(("A",), 1)
"""
    here = folder / "closed" / "open"
    here.mkdir(parents=True)
    here.chmod(0o755)
    os.link(shared.agents[0].socket, here / "agent")
    mode = (here / "agent").stat().st_mode
    (here / "agent").chmod(0o666)
    try:
        subprocess.run([sys.executable, "-c", program], cwd=here, check=True, timeout=120,
                       env={**os.environ, "PYTHONPATH": os.path.dirname(larch.__path__[0])})
    finally:
        here.parent.chmod(0o700)
        (here / "agent").chmod(mode)


def test_an_increment_whose_sum_cannot_be_printed_does_not_exit_as_unapplied(shared, db):
    with open("/dev/full", "wb") as full:
        done = subprocess.run([LARCH, "incr", "^N"], env=shared.environment(), stdout=full,
                              stderr=subprocess.PIPE, timeout=120)
    assert (done.returncode, db.get(("N",))) == (3, b"1") and b"applied" in done.stderr


@pytest.mark.parametrize("name, timeout", [(("PAT", "Ada \ud83d"), 1), (("PAT",), float("nan"))],
                         ids=["surrogate", "nan"])
def test_a_write_is_aborted_behind_a_lock_that_python_cannot_convert(larch, in_asyncio, other, name, timeout):
    ends = in_asyncio(
        lambda db: asyncio.gather(db.lock(name, timeout), db.set(("A",), 1), return_exceptions=True))
    assert isinstance(ends[0], ValueError) and isinstance(ends[1], larch.Aborted) and not other["A"]


WALKS = {"walk": lambda node: node.walk(), "items": lambda node: node.items(), "iter": iter,
         "reversed": reversed}


@pytest.mark.parametrize("how", WALKS)
@pytest.mark.parametrize("count", [2, 400])
def test_a_blocking_walk_takes_its_place_when_it_is_made(db, how, count):
    db["Q"].update(dict.fromkeys(range(count), "x" * 1000))
    nodes = WALKS[how](db["Q"])
    db["Q"].kill()
    assert len(list(nodes)) == count


def test_a_blocking_walk_cannot_begin_after_its_block(larch, db):
    with db.atomic():
        nodes = db["Q"].walk()
    with pytest.raises(larch.Invalid):
        next(nodes, None)


@pytest.mark.parametrize("begun", [False, True])
def test_a_walk_reads_no_more_of_a_block_that_failed(larch, db, begun):
    with pytest.raises(KeyError), db.atomic():
        db["Q"].update(dict.fromkeys(range(100), 1))
        nodes = db["Q"].items()
        if begun:
            next(nodes)
        raise KeyError
    with pytest.raises(larch.Invalid, match="has ended"):
        list(nodes) if begun else next(nodes)


def test_an_asyncio_walk_reads_no_more_of_a_block_that_failed(larch, in_asyncio):
    async def work(db):
        with pytest.raises(KeyError):
            async with db.atomic():
                await db["Q"].update(dict.fromkeys(range(100), 1))
                nodes = db["Q"].items()
                await anext(nodes)
                raise KeyError
        with pytest.raises(larch.Invalid, match="has ended"):
            [node async for node in nodes]

    in_asyncio(work)


def test_a_blocking_walk_takes_its_place_in_a_block_when_it_is_made(db):
    db["Q"] = {1: "aspirin"}
    with db.atomic():
        nodes = db["Q"].items()
        db["Q"].kill()
        db["DONE"] = dict(nodes)
    assert db["DONE"].to_dict() == {1: b"aspirin"}


@pytest.mark.parametrize("how", WALKS)
@pytest.mark.parametrize("begun", [False, True])
def test_a_block_refuses_a_walk_from_outside_it_at_every_try(larch, db, how, begun):
    db["Q"] = dict.fromkeys(range(3), 1)
    nodes = WALKS[how](db["Q"])
    if begun:
        next(nodes)
    for _ in range(2):
        with pytest.raises(larch.Invalid, match="from outside"), db.atomic():
            next(nodes)
    assert len(list(nodes)) == 3 - begun


def test_an_asyncio_block_refuses_a_walk_from_outside_it(larch, in_asyncio, db):
    async def work(session):
        nodes = session["Q"].items()
        await anext(nodes)
        for _ in range(2):
            with pytest.raises(larch.Invalid, match="from outside"):
                async with session.atomic():
                    await anext(nodes)

    db["Q"] = dict.fromkeys(range(3), 1)
    in_asyncio(work)


def test_a_walk_that_failed_fails_again(larch, db):
    nodes = db["A", ""].items()
    for _ in range(2):
        with pytest.raises(larch.Invalid, match="empty"):
            next(nodes)


def test_a_blocking_walk_misses_what_is_written_after_it_was_made(db, other):
    other["Q"] = dict.fromkeys(range(5), 1)
    db.increment(("N",))
    nodes = db["Q"].items()
    other.kill(("Q",))
    assert len(list(nodes)) == 5


def test_more_walks_may_wait_for_their_loops_than_a_session_has_views(db):
    for name in range(24):  # More pages than a walk reads ahead.
        db["Q", -1 - name] = "x" * 100_000
    walks = []
    for count in range(40):
        walks.append(db["Q"].items())
        db["Q", count] = 1
    assert [len(list(walk)) for walk in walks] == list(range(24, 64))


def test_closing_a_walk_ends_it_and_frees_its_view(in_asyncio, db):
    async def work(session):
        for walk in [session["Q"].items() for _ in range(40)]:
            await anext(walk)
            await walk.aclose()
            assert await anext(walk, None) is None

    for name in range(24):
        db["Q", name] = "x" * 100_000
    walks = []
    for _ in range(40):
        walks.append(db.walk(("Q",)))
        next(walks[-1])
        walks[-1].close()
    assert not any(map(list, walks))
    in_asyncio(work)


def test_a_grant_serves_only_one_with(larch, db, other):
    with db.lock(("A",)):
        grant = db["A"].lock()
        with grant:
            pass
        with pytest.raises(larch.Invalid, match="its own"), grant:
            pass
        assert not other.try_lock(("A",))


def test_a_merge_refuses_a_source_from_another_cluster(larch, shared, cluster, db, other, in_asyncio):
    async def merge(session):
        async with await larch.aio.connect(cluster.agents[0].socket) as far:
            await session["COPY"].merge(far["PAT"])

    db["PAT"] = {7: "near"}
    with larch.connect(cluster.agents[0].socket) as far, pytest.raises(larch.Invalid, match="cluster"):
        db["COPY"].merge(far["PAT"])
    with pytest.raises(larch.Invalid, match="another cluster"):
        in_asyncio(merge)
    assert not db["COPY"]
    db["COPY", 1].merge(other["PAT"])
    with larch.connect(os.path.relpath(shared.agents[0].socket)) as same:
        db["COPY", 2].merge(same["PAT"])
    assert db["COPY"].to_dict() == {1: {7: b"near"}, 2: {7: b"near"}}
