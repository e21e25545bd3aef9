import asyncio
import os

import pytest

from cluster import wait_for
from known_issues import known_issue, promised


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
        assert not await first.lock(("PAT",), timeout=0)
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


def test_no_write_passes_a_lock_that_timed_out_unseen(larch, in_asyncio, other):
    async def work(db):
        async def helper():
            return await db["A"].lock(timeout=0)

        await asyncio.wait_for(helper(), 60)
        with pytest.raises(larch.LockTimeout, match="never tested"):
            await db.transact(lambda block: block.get(("A",)))
        for around in lambda call: call, asyncio.gather, lambda call: asyncio.wait_for(call, 60):
            await around(db.lock(("A",), timeout=0))
            with pytest.raises(larch.LockTimeout, match="never tested"):
                await asyncio.gather(db.set(("A",), 1))
            with pytest.raises(larch.LockTimeout, match="never tested"):
                await db.set(("A",), 1)
        wait = asyncio.create_task(db.lock(("A",), timeout=0))
        await asyncio.wait([wait])
        assert await db.get(("A",)) is None
        assert not await wait and await db.increment(("A",)) == 1

    assert other.lock(("A",))
    in_asyncio(work)


def test_a_helpers_timeout_stops_its_starter_and_no_other_task(larch, in_asyncio, other):
    async def work(db):
        async def helper():
            return await db.lock(("A",), timeout=0)

        async def bystander():
            await has_ended.wait()
            return await db.increment(("B",))

        has_ended = asyncio.Event()
        write = asyncio.create_task(bystander())
        await asyncio.gather(helper())
        has_ended.set()
        assert await write == 1
        with pytest.raises(larch.LockTimeout, match="never tested"):
            await db.set(("A",), 1)

    assert other.lock(("A",))
    in_asyncio(work)


@pytest.mark.parametrize("start", [asyncio.gather, asyncio.create_task, asyncio.shield])
def test_a_helpers_timeout_stops_a_starter_that_never_locked(larch, in_asyncio, other, start):
    async def work(db):
        async def helper():
            return await db.lock(("A",), timeout=0)

        async def starter():
            await start(helper())
            for _ in range(2):
                await meeting.wait()
            await db.set(("A",), 1)

        meeting = asyncio.Barrier(2)
        task = asyncio.create_task(starter())
        await meeting.wait()
        await db.set(("B",), 1)
        await meeting.wait()
        with pytest.raises(larch.LockTimeout, match="never tested"):
            await task

    assert other.lock(("A",))
    in_asyncio(work)


def test_one_test_serves_for_all_of_a_tasks_helpers(in_asyncio, other):
    async def work(db):
        async def helper(bed):
            return await db.lock(("A", bed), timeout=0)

        assert not all([await asyncio.create_task(helper(bed)) for bed in range(3)])
        assert await db.increment(("BUSY",)) == 1

    assert other.lock(("A",))
    in_asyncio(work)


def test_a_timeout_stops_no_task_that_was_started_before_it(in_asyncio, other):
    async def work(db):
        async def bystander():
            await has_ended.wait()
            return await db.increment(("B",))

        has_ended = asyncio.Event()
        write = asyncio.create_task(bystander())
        grant = await db.lock(("A",), timeout=0)
        has_ended.set()
        assert await write == 1 and not grant

    assert other.lock(("A",))
    in_asyncio(work)


@known_issue("In asyncio, an untested lock timeout guards only the task that locked, and its starter")
def test_a_timeout_stops_a_task_that_is_sent_it(larch, in_asyncio, other):
    outcomes = []

    async def work(db):
        async def worker():
            await grants.get()
            await db.set(("A",), 1)

        grants = asyncio.Queue()
        write = asyncio.create_task(worker())
        grants.put_nowait(await db.lock(("A",), timeout=0))
        outcomes.extend(await asyncio.gather(write, return_exceptions=True))

    assert other.lock(("A",))
    in_asyncio(work)
    promised(outcomes != [None])
    assert isinstance(outcomes[0], larch.LockTimeout)


def test_a_programs_own_task_factory_still_makes_its_tasks(connect):
    class Task(asyncio.Task):
        pass

    async def main():
        asyncio.get_running_loop().set_task_factory(lambda loop, work, **rest: Task(work, loop=loop, **rest))
        async with await connect() as db:
            task = asyncio.create_task(db.increment(("A",)), name="count")
            assert (type(task), task.get_name(), await task) == (Task, "count", 1)

    asyncio.run(main())


@pytest.mark.parametrize("is_returned", [False, True])
def test_a_timeout_that_a_request_drops_fails_no_later_request(larch, in_asyncio, other, is_returned):
    async def work(db):
        async def helper():
            return await db.lock(("A",), timeout=0)

        async def request():
            grants = await asyncio.gather(helper())
            return {"grants": grants if is_returned else []}

        await asyncio.create_task(request())
        for is_stopped in is_returned, False:
            writes = await asyncio.gather(db.set(("B",), 1), db.set(("C",), 1), return_exceptions=True)
            assert all(isinstance(each, larch.LockTimeout) if is_stopped else each is None for each in writes)

    assert other.lock(("A",))
    in_asyncio(work)
