"""Threads and tasks that share a session exclude each other."""

import asyncio
import threading
import time
from concurrent import futures
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from multiprocessing.pool import ThreadPool

import pytest

from cluster import wait_for
from known_issues import known_issue, promised

CHART, ORDERS = ("PAT", 7), ("PAT", 7, "orders")


def in_thread(work):
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(work).result()


async def settle(db):
    """Every call that a task is ready to make has had its turn."""
    await asyncio.sleep(0)
    await db.increment(("SETTLED",))


@pytest.mark.parametrize("names", [[CHART], [CHART, ORDERS, ("PAT",)]], ids=["one", "nested"])
def test_no_task_loses_an_update(in_asyncio, db, names):
    async def count(session, name):
        async with session.lock(name, timeout=60):
            await session.set(("N",), int(await session.get(("N",)) or 0) + 1)

    in_asyncio(lambda session: asyncio.gather(*(count(session, names[n % len(names)]) for n in range(100))))
    assert db.get(("N",)) == b"100"


@pytest.mark.parametrize("defers", [False, True])
def test_nor_does_a_thread_beside_another_session(db, other, defers):
    def add_one(session):
        with session.lock(CHART), session.lock(ORDERS), session.lock(CHART, shared=True):
            session.set(("N",), int(session.get(("N",)) or 0) + 1)

    def count(session):
        for _ in range(20):
            session.deferred()(add_one)(session) if defers else add_one(session)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(count, [db] * 5 + [other] * 3))
    assert db.get(("N",)) == b"160"


@pytest.mark.parametrize("held, wanted", [(CHART, CHART), (CHART, ORDERS), (ORDERS, CHART)])
@pytest.mark.parametrize("held_shared", [False, True])
@pytest.mark.parametrize("wanted_shared", [False, True])
def test_threads_conflict_as_sessions_do(db, held, wanted, held_shared, wanted_shared):
    with db.lock(held, shared=held_shared):
        granted = in_thread(lambda: db.try_lock([("FREE",), wanted], shared=wanted_shared))
        assert granted == (held_shared and wanted_shared)
        assert in_thread(lambda: db.try_lock(("PAT", 70)))


def test_waiters_are_served_in_order_and_a_holder_passes_them(in_asyncio):
    async def work(db):
        async def visit(number, shared):
            async with db.lock(CHART, shared=shared):
                order.append(number)

        order = []
        async with db.lock(CHART, shared=True):
            tasks = [asyncio.create_task(visit(number, number % 2 == 1)) for number in range(6)]
            await settle(db)
            async with db.lock(CHART), db.lock(ORDERS):
                assert order == []
        await visit(6, False)
        await asyncio.gather(*tasks)
        assert order == list(range(7))

    in_asyncio(work)


def test_a_waiter_that_gives_up_aborts_nobody_and_holds_nothing(larch, in_asyncio, other):
    async def work(db):
        async def wait(timeout):
            began = time.monotonic()
            with pytest.raises(larch.LockTimeout):
                await db.lock(CHART, timeout)
            assert time.monotonic() - began >= timeout

        async with db.lock(CHART):
            cancelled = asyncio.create_task(wait(60))
            waits = asyncio.gather(*(wait(number / 100) for number in range(20)))
            await settle(db)
            cancelled.cancel()
            while not waits.done():
                await db.increment(("N",))
            await waits
        assert cancelled.cancelled() and other.try_lock(CHART)

    in_asyncio(work)


def test_tasks_that_wait_for_each_other_are_told(larch, in_asyncio):
    async def work(db):
        async def edit(first, second):
            async with db.lock((first,)):
                await all_hold.wait()
                async with db.lock((second,)):
                    pass

        all_hold = asyncio.Barrier(3)
        return await asyncio.gather(edit("A", "B"), edit("B", "C"), edit("C", "A"), return_exceptions=True)

    assert [type(end) for end in in_asyncio(work) if end] == [larch.Deadlock]


def test_a_wait_for_ones_own_starter_ends_with_the_sessions_timeout(larch, shared):
    with larch.connect(shared.agents[0].socket, timeout=3) as db, db.lock(CHART):
        with pytest.raises(larch.Unavailable, match="another thread or task"):
            in_thread(lambda: db.lock(ORDERS))


def test_a_call_that_cannot_wait_raises_and_stops_what_is_behind_it(larch, in_asyncio, db):
    async def work(session):
        async def gathered():
            return await asyncio.gather(session.lock(CHART), session.set(("A",), 1), return_exceptions=True)

        async def blocking():
            db.lock(("BED",))

        async with session.lock(CHART):
            ends = await asyncio.create_task(gathered())
            assert [type(end) for end in ends] == [larch.Deadlock, larch.Aborted]
            with pytest.raises(larch.Deadlock):
                await asyncio.create_task(session.transact(lambda block: block.lock(ORDERS)))
        with db.lock(("BED",)), pytest.raises(larch.Deadlock):
            await asyncio.create_task(blocking())

    in_asyncio(work)
    assert not db["A"]


def test_a_lock_is_that_of_the_task_that_asked_whichever_runs_the_call(in_asyncio, other):
    async def work(db):
        await asyncio.wait_for(db.lock(CHART), 60)
        assert await db.try_lock(ORDERS)
        await asyncio.gather(db.unlock(ORDERS), db.unlock(CHART))
        assert other.try_lock(CHART)

    in_asyncio(work)


def test_any_thread_may_unlock_and_no_sharer_is_then_taken_for_gone(db):
    in_thread(lambda: db.lock(CHART))
    assert not any(in_thread(lambda: db.try_lock(CHART)) for _ in range(10))  # Though ids are used again.
    db.unlock(CHART)
    in_thread(lambda: db.lock(CHART, shared=True))
    db.lock(CHART, shared=True)
    in_thread(lambda: db.unlock(CHART, shared=True))
    assert not db.try_lock(CHART)
    db.unlock(CHART, shared=True)
    assert db.try_lock(CHART)


@pytest.mark.parametrize("abandons", [False, True])
def test_the_end_of_the_session_ends_the_waits(larch, shared, abandons):
    name = ("ENDING", abandons)
    with larch.connect(shared.agents[0].socket, timeout=None) as db, ThreadPoolExecutor(3) as pool:
        db.lock(name)
        started = threading.Barrier(4)
        waits = [pool.submit(lambda: (started.wait(), db.lock(name))) for _ in range(3)]
        started.wait()
        db.increment(("N",))
        db._handle.abandon() if abandons else db.close()
        assert all(isinstance(wait.exception(60), (larch.Expired, larch.Aborted)) for wait in waits)


@pytest.mark.parametrize("uses_with", [False, True])
def test_a_call_that_is_handed_to_a_task_locks_for_that_task(in_asyncio, db, uses_with):
    async def count(session, lock):
        await (lock.__aenter__() if uses_with else lock)
        await session.set(("N",), int(await session.get(("N",)) or 0) + 1)
        await (lock.__aexit__(None, None, None) if uses_with else session.unlock(CHART))

    in_asyncio(lambda session: asyncio.gather(*(count(session, session.lock(CHART)) for _ in range(50))))
    assert db.get(("N",)) == b"50"


def test_a_holders_unlock_is_not_taken_for_that_of_anothers_failed_lock(larch, in_asyncio, other):
    async def work(db):
        async def lock(name):
            await db.lock(name, 0)

        await db.lock(CHART)
        calls = [asyncio.create_task(lock(name)) for name in (("BUSY",), CHART)]
        await asyncio.sleep(0)
        await db.unlock(CHART)
        ends = await asyncio.gather(*calls, return_exceptions=True)
        assert [type(end) for end in ends] == [larch.LockTimeout, larch.Aborted] and other.try_lock(CHART)

    assert other.lock(("BUSY",))
    in_asyncio(work)


def test_each_job_of_to_thread_is_a_holder(db):
    async def main():
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(1))
        return [await asyncio.to_thread(db.try_lock, CHART) for _ in range(2)]

    with db.lock(("A",)):  # The jobs' contexts are copies of one that has a number.
        assert asyncio.run(main()) == [True, False]


@pytest.mark.parametrize("make_pool", [ThreadPoolExecutor, ThreadPool])
def test_so_is_each_job_of_a_pool(db, make_pool):
    def job(_):
        return db.try_lock(CHART), db.try_lock(ORDERS)

    with make_pool(1) as pool:
        assert [end for _ in range(2) for end in pool.map(job, [0])] == [(True, True), (False, False)]


@pytest.mark.parametrize("unlock", [lambda db: db.unlock(CHART), lambda db: db.unlock_all()])
def test_no_other_thread_frees_the_lock_of_a_with(db, other, unlock):
    with db.lock(CHART):
        in_thread(lambda: unlock(db))
        assert not other.try_lock(CHART)
    assert other.try_lock(CHART)


def test_nor_does_the_end_of_a_with_free_anothers(db, other):
    with db.lock(CHART):
        db.unlock(CHART)
        in_thread(lambda: db.lock(CHART))
    assert not other.try_lock(CHART)


@pytest.mark.parametrize("unlock", [lambda db: db.unlock(CHART), lambda db: db.unlock_all()])
def test_an_unlock_after_a_failed_lock_is_not_taken_for_a_handed_on_one(larch, db, other, unlock):
    def impatient():
        assert not db.try_lock(CHART)
        with pytest.raises(larch.Invalid, match="lock call failed"):
            unlock(db)

    db.lock(CHART)
    in_thread(impatient)
    assert not other.try_lock(CHART)


def test_unlock_all_frees_the_callers_own_first(db, other):
    names = [("BED", number) for number in range(3000)]
    in_thread(lambda: db.lock(CHART))
    for first in 0, 1000, 2000, 2000:
        db.lock(names[first:first + 1000])
    db.unlock_all()
    assert other.try_lock(("BED",)) and not other.try_lock(CHART)
    db.unlock_all()
    assert other.try_lock(CHART)


@pytest.mark.parametrize("fails", [False, True])
def test_a_transactions_unlocks_are_its_own_threads(db, fails):
    def report():
        with suppress(KeyError), db.atomic():
            db.lock(CHART, shared=True)
            if fails:
                raise KeyError
            db.unlock(CHART, shared=True)

    db.lock(CHART, shared=True)
    in_thread(report)
    assert db.try_lock(ORDERS)


def test_a_blocking_lock_call_that_fails_aborts_no_other_thread(db, other):
    other.lock(CHART)
    with ThreadPoolExecutor(1) as pool:
        wait = pool.submit(db.try_lock, CHART, 1)
        while not wait.done():
            db.increment(("N",))
    assert not wait.result()


def test_a_helper_coroutines_lock_guards_the_write_that_is_gathered_with_it(larch, in_asyncio, other):
    async def work(db):
        async def take():
            await db.lock(CHART, 0.2)

        return await asyncio.gather(take(), db.set(ORDERS, 1), return_exceptions=True)

    other.lock(CHART)
    assert [type(end) for end in in_asyncio(work)] == [larch.LockTimeout, larch.Aborted]


def test_a_with_whose_lock_was_freed_before_it_began_locks_again(db, other):
    grant = db.lock([CHART, ("BED",)])
    in_thread(lambda: db.unlock(CHART))
    with grant:
        assert not other.try_lock(CHART)
    assert other.try_lock([CHART, ("BED",)])


def test_a_holder_that_has_gone_on_to_other_locks_can_be_handed_one_that_it_was_refused(db, other):
    with other.lock(CHART):
        assert not db.try_lock(CHART)
    db.lock(("BED",))
    in_thread(lambda: db.lock(CHART))
    db.unlock([CHART, ("BED",)])
    assert other.try_lock(CHART)


def test_an_idle_pool_keeps_no_session_open(larch, shared, other):
    with ThreadPool(1) as pool:
        assert pool.apply(lambda db: db.try_lock(CHART), [larch.connect(shared.agents[0].socket)])
        assert other.try_lock(CHART, 60)


@pytest.mark.parametrize("held_by", ["nobody", "a task", "another session"])
def test_a_task_that_is_cancelled_at_every_wait_harms_no_other(in_asyncio, other, held_by):
    async def work(db):
        async def wait():
            async with db.lock(CHART):
                pass

        if held_by == "a task":
            await db.lock(CHART)
        waiter = asyncio.create_task(wait())
        await asyncio.sleep(0)
        while waiter.cancel():
            await asyncio.sleep(0)
        await settle(db)
        await db.unlock(CHART) if held_by == "a task" else other.unlock(CHART)
        assert db.state == "live" and other.try_lock(CHART, 60)

    if held_by == "another session":
        other.lock(CHART)
    in_asyncio(work)


@known_issue("its next job looks like a counted repeat")
def test_so_is_each_job_of_a_pool_of_the_programs_own(db):
    jobs = [lambda: db.try_lock(CHART)] * 2
    promised(in_thread(lambda: [job() for job in jobs]) == [True, False])


@known_issue("it looks like the unlock of a lock that was handed on")
def test_a_doubled_unlock_frees_no_later_holders_lock(db, other):
    db.lock(CHART)
    db.unlock(CHART)
    in_thread(lambda: db.lock(CHART))
    db.unlock(CHART)
    promised(not other.try_lock(CHART))


@known_issue("the cluster doesn't tell a session that somebody waits for its lock")
def test_readers_that_relieve_each_other_let_another_sessions_editor_in(db, other, shared):
    with ThreadPoolExecutor(1) as pool:
        with db.lock(CHART, shared=True):
            editor = pool.submit(other.lock, CHART)
            wait_for(lambda: len(shared.listing("locks")) == 2)
            has_passed = in_thread(lambda: db.try_lock(CHART, shared=True))
        db.unlock_all()
        editor.result()
    promised(not has_passed)


@known_issue("its items run one after another in one job")
def test_so_is_each_item_of_a_thread_pools_map(db):
    with ThreadPool(1) as pool:
        promised(sum(pool.map(lambda _: db.try_lock(CHART), range(40))) == 1)


@known_issue("nothing may be sent behind a lock call, and one that is withdrawn loses its place")
def test_a_wait_for_another_session_holds_up_no_other_thread(db, other, shared):
    other.lock(CHART)
    with ThreadPoolExecutor(2) as pool:
        pool.submit(db.lock, CHART)
        wait_for(lambda: len(shared.listing("locks")) == 2)
        has_saved = not futures.wait([pool.submit(db.set, ("N",), 1)], timeout=2).not_done
        other.unlock(CHART)
    promised(has_saved)


@known_issue("under `gather`, the same calls would be a lock and its write")
def test_a_tasks_failed_lock_call_aborts_no_other_task(larch, in_asyncio, other):
    async def work(db):
        async def save():
            await db.set(("N",), 1)

        lock, saving = asyncio.create_task(db.lock(CHART, 0)), asyncio.create_task(save())
        await asyncio.wait([lock, saving])
        assert isinstance(lock.exception(), larch.LockTimeout)
        promised(saving.exception() is None)

    other.lock(CHART)
    in_asyncio(work)


@known_issue("it looks like a stray from a `finally`")
def test_a_holder_that_was_just_refused_a_lock_can_be_handed_it_and_free_it_in_a_list(db, other):
    db.lock(("BED",))
    in_thread(lambda: db.lock(CHART))
    assert not db.try_lock(CHART)
    db.unlock([CHART, ("BED",)])
    promised(other.try_lock(CHART))
