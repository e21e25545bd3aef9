import asyncio
import os

import pytest

from cluster import wait_for


@pytest.fixture
def connect(larch, shared):
    return lambda: larch.aio.connect(shared.agents[0].socket)


def test_primitives_and_nodes(larch, connect):
    async def main():
        async with await connect() as db:
            patient = db["PAT"][7]
            async with patient.lock(timeout=5), db.atomic() as block:
                assert await patient["name"].get() is None
                await patient.update({"name": "Ada", 1: b"\xff"})
                await patient["doses"].increment(2)
            assert block.sums == [2]
            await db.merge(("PAT", 8), ("PAT", 7))
            await db.kill(("PAT", 8, 1))
            assert await db["PAT", 8].to_dict() == {"doses": b"2", "name": b"Ada"}
            assert [child.subscript async for child in patient] == [1, "doses", "name"]
            assert await asyncio.gather(db.data(("PAT",)), db.order(("PAT", 7)), db.query(("PAT",))) == [
                10,
                8,
                ("PAT", 7, 1),
            ]
            await db.set(("Long",), bytes(range(256)) * 4096)
            with pytest.raises(larch.LimitExceeded):
                await db.set(("Long",), bytes((1 << 20) + 1))
            assert await db.get(("Long",)) == bytes(range(256)) * 4096

    asyncio.run(main())


def test_blocks_of_locks_and_of_reads(larch, connect):
    async def main():
        async with await connect() as db, await connect() as other:
            async with db.lock(("A",)):
                with pytest.raises(larch.LockTimeout):
                    async with other.lock(("A",), timeout=0):
                        pytest.fail("the block ran without its lock")
            assert await other.lock(("A",), timeout=0)
            with pytest.raises(larch.ConditionFailed):
                async with db.atomic():
                    await db.set(("A", 1), "mine")
                    assert await db["A"].to_dict() == {1: b"mine"}
                    await other.set(("A", 2), "theirs")
            assert not await db["A", 1].exists()
            with pytest.raises(TypeError, match="exists"):
                bool(db["A"])

    asyncio.run(main())


def test_gathered_requests_apply_in_order(connect):
    async def main():
        async with await connect() as db:
            assert await asyncio.gather(*(db.increment(("N",)) for _ in range(500))) == list(range(1, 501))

    asyncio.run(main())


def test_a_cancelled_wait_never_leaves_a_lock(connect):
    async def main():
        async with await connect() as holder, await connect() as waiter:
            for round in range(40):  # The grant races with the cancellation.
                assert await holder.lock(("A",), timeout=30)
                wait = asyncio.create_task(waiter.lock(("A",)))
                await asyncio.sleep(0.002)
                unlock = asyncio.create_task(holder.unlock(("A",)))
                await asyncio.sleep(round % 4 * 0.001)
                if wait.cancel():
                    with pytest.raises(asyncio.CancelledError):
                        await wait
                else:
                    await waiter.unlock(("A",))
                await unlock
            assert await holder.lock(("A",), timeout=30)

    asyncio.run(main())


def test_one_process_holds_thousands_of_sessions(connect):
    def threads_and_descriptors():
        return len(os.listdir("/proc/self/task") + os.listdir("/proc/self/fd"))

    async def edit(number):
        db = await connect()
        assert await db.lock(("PAT", number), timeout=60)
        await db.increment(("N",))
        return db

    async def main():
        first = await connect()
        resources = threads_and_descriptors()
        sessions = await asyncio.gather(*map(edit, range(3000)))
        # Earlier tests' clients redial their dead agents, and each try has a socket for a moment.
        wait_for(lambda: threads_and_descriptors() <= resources)
        assert await first.get(("N",)) == b"3000"
        assert not await first.try_lock(("PAT",))
        await asyncio.gather(*(db.close() for db in sessions))
        assert await first.lock(("PAT",), timeout=0)
        await first.close()

    asyncio.run(main())


def test_a_read_that_gets_no_answer_lets_other_tasks_run(connect, shared):
    async def main():
        async with await connect() as db:
            await db.set(("Stalled", 1), "a")
            shared.agents[0].pause()
            try:
                read = asyncio.create_task(db.get(("NeverRead", 1)))
                await asyncio.sleep(0.05)
                assert not read.done()
            finally:
                shared.agents[0].resume()
            assert await read is None

    asyncio.run(main())


def test_a_block_reads_its_own_set(connect):
    async def main():
        async with await connect() as db, db.atomic():
            await db.set(("Own",), "a")
            assert await db.get(("Own",)) == b"a"

    asyncio.run(main())


@pytest.mark.parametrize("around", [lambda call: call, asyncio.gather, asyncio.create_task, asyncio.shield,
                                    lambda call: asyncio.wait_for(call, 60)],
                         ids=["await", "gather", "task", "shield", "wait_for"])
def test_a_lock_raises_at_its_timeout_however_it_is_awaited(larch, in_asyncio, other, around):
    async def work(db):
        for call in db.lock(("A",), timeout=0), db["A"].lock(timeout=0.01):
            with pytest.raises(larch.LockTimeout, match="not granted within"):
                await around(call)
        assert await db.increment(("B",)) == 1

    assert other.lock(("A",))
    in_asyncio(work)


def test_try_lock_returns_a_boolean_and_must_be_awaited(in_asyncio, other):
    async def work(db):
        call = db.try_lock(("A",))
        with pytest.raises(TypeError):
            bool(call)
        assert await call is False and await db["A", 1].try_lock(0.01) is False
        assert await db["B"].try_lock() is True and not other.try_lock(("B",))
        await db["B"].unlock()
        assert other.try_lock(("B",))

    assert other.lock(("A",))
    in_asyncio(work)


def test_connecting_leaves_the_task_factory_alone(connect):
    async def main():
        async with await connect():
            assert asyncio.get_running_loop().get_task_factory() is None

    asyncio.run(main())
