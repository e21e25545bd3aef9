"""Whose calls Python's atomic blocks and deferred scopes have."""

import asyncio
import contextvars
import inspect
import sys
import traceback
from contextlib import AsyncExitStack, ExitStack, asynccontextmanager, contextmanager, suppress

import pytest

from known_issues import known_issue, promised


async def in_group(work):
    async with asyncio.TaskGroup() as group:
        task = group.create_task(work)
    return task.result()


async def waited_for(work):
    task = asyncio.create_task(work)
    await asyncio.wait([task])
    return task.result()


HANDED_TO = {
    "gather": asyncio.gather,
    "wait": waited_for,
    "nested": lambda work: asyncio.wait_for(asyncio.shield(asyncio.gather(work)), 60),
    "wait_for": lambda work: asyncio.wait_for(work, 60),
    "group": in_group,
    "as_completed": lambda work: next(asyncio.as_completed([work])),
}
RUN_BY = {**HANDED_TO, "task": asyncio.create_task}


@pytest.mark.parametrize("how", RUN_BY)
@pytest.mark.parametrize("commits", [False, True])
def test_a_call_that_the_blocks_task_makes_is_in_it_whoever_runs_it(larch, in_asyncio, other, how, commits):
    async def work(db):
        with suppress(larch.ConditionFailed):
            async with db.atomic() as block:
                await RUN_BY[how](db.set(("A", 1), 1))
                await RUN_BY[how](db["A"].update({2: 2}))
                assert await asyncio.gather(db["A"].to_dict()) == [{1: b"1", 2: b"2"}] and not other["A"]
                block.expect_exists(("NOTHING",), not commits)

    in_asyncio(work)
    assert other["A"].to_dict() == ({1: b"1", 2: b"2"} if commits else {})


@pytest.mark.parametrize("how", RUN_BY)
def test_a_background_tasks_call_is_outside_whoever_runs_it(larch, in_asyncio, other, how):
    async def work(db):
        async def audit():
            await db.set(("AUDIT", 1), 1)
            await RUN_BY[how](db.set(("AUDIT", 2), 2))

        with pytest.raises(larch.ConditionFailed):
            async with db.atomic() as block:
                await db.set(("A",), 1)
                await asyncio.create_task(audit(), context=contextvars.Context())
                block.expect_exists(("NOTHING",))

    in_asyncio(work)
    assert other["AUDIT"].to_dict() == {1: b"1", 2: b"2"} and not other["A"]


@pytest.mark.parametrize("first", ["write", "read", "expect"])
@pytest.mark.parametrize("second", ["write", "read"])
def test_a_task_that_began_in_a_block_is_refused_beside_its_calls(larch, in_asyncio, other, first, second):
    async def work(db):
        async def call(kind, name):
            await (db.set(("A", name), 1) if kind == "write" else db.get(("A", name)))

        with pytest.raises(larch.Invalid, match="another task"):
            async with db.atomic() as block:
                task = asyncio.create_task(call(second, 2))
                block.expect(("A",), None) if first == "expect" else await call(first, 1)
                with pytest.raises(larch.Invalid, match="another task"):
                    await task

    in_asyncio(work)
    assert not other["A"]


@pytest.mark.parametrize("then", ["nothing", "write", "condition", "exception"])
def test_a_block_whose_task_wrote_first_fails_and_says_so(larch, in_asyncio, other, then):
    async def work(db):
        async def audit():
            await db.set(("AUDIT",), 1)

        kind = {"condition": larch.ConditionFailed, "exception": KeyError}.get(then, larch.Invalid)
        with pytest.raises(kind) as raised:
            async with db.atomic() as block:
                await asyncio.create_task(audit())
                if then == "write":
                    with suppress(larch.Invalid):
                        await db.set(("A",), 1)
                if then == "exception":
                    raise KeyError
                block.expect_exists(("NOTHING",), then == "condition")
        assert "calls outside it" in "".join(traceback.format_exception_only(raised.value))

    in_asyncio(work)
    assert other["AUDIT"] and not other["A"]


# From Python 3.12, `wait_for` runs a coroutine in its caller's task.
@pytest.mark.parametrize("how", [how for how in HANDED_TO if how != "wait_for" or sys.version_info < (3, 12)])
def test_a_coroutine_that_asyncio_runs_for_a_block_is_refused_and_fails_it(larch, in_asyncio, other, how):
    async def work(db):
        async def save(prepared):
            with pytest.raises(larch.Invalid, match="another task"):
                await prepared
            with pytest.raises(larch.Invalid, match="another task"):
                await db.set(("A", 3), 3)

        prepared = db.set(("A", 2), 2)
        with pytest.raises(larch.Invalid, match="atomic block"):
            async with db.atomic():
                await db.set(("A", 1), 1)
                await HANDED_TO[how](save(prepared))

    in_asyncio(work)
    assert not other["A"]


def test_a_call_from_before_a_block_is_refused_as_a_task_of_it(larch, in_asyncio, other):
    async def work(db):
        prepared = db.set(("A",), 1)
        with pytest.raises(larch.Invalid, match="another task"):
            async with db.atomic():
                await asyncio.create_task(prepared)

    in_asyncio(work)
    assert not other["A"]


def test_a_gathered_coroutine_changes_nothing_after_its_block_has_failed(larch, in_asyncio, other):
    async def work(db):
        failed, over = asyncio.Event(), asyncio.get_running_loop().create_future()

        async def fail():
            raise KeyError

        async def save():
            await failed.wait()
            try:
                over.set_result(await db.set(("A",), 1))
            except larch.Invalid as error:
                over.set_result(error)

        with pytest.raises(KeyError):
            async with db.atomic():
                await asyncio.gather(save(), fail())
        failed.set()
        assert isinstance(await over, larch.Invalid)
        await asyncio.gather(db.set(("B",), 1))

    in_asyncio(work)
    assert not other["A"] and other["B"]


@pytest.mark.parametrize("how", HANDED_TO)
def test_a_block_fails_if_another_task_ends_a_locks_with_in_it(larch, in_asyncio, other, how):
    async def work(db):
        stack = AsyncExitStack()
        await stack.enter_async_context(db.lock(("A",)))
        with pytest.raises(larch.Invalid, match="ended inside the block"):
            async with db.atomic():
                await db.set(("A",), 1)
                await HANDED_TO[how](stack.aclose())

    in_asyncio(work)
    assert not other["A"]


@asynccontextmanager
async def wrapped(db):
    async with db.atomic():
        yield


WRITES = {
    "set": lambda db: db.set(("A",), 1),
    "increment": lambda db: db["A"].increment(),
    "update": lambda db: db["A"].update({1: 1}),
    "replace": lambda db: db["A"].replace({1: 1}),
    "merge": lambda db: db.merge(("A",), ("B",)),
    "gathered": lambda db: asyncio.gather(db.set(("A",), 1)),
}


@pytest.mark.parametrize("write", WRITES)
@pytest.mark.parametrize("block", [lambda db: db.atomic(), wrapped], ids=["bare", "wrapped"])
def test_a_block_that_one_task_enters_for_another_changes_nothing(larch, in_asyncio, other, block, write):
    async def work(db):
        await db.set(("B",), 1)
        with pytest.raises(larch.Invalid, match="entered by another task"):
            async with AsyncExitStack() as stack:
                await asyncio.create_task(stack.enter_async_context(block(db)))
                with pytest.raises(larch.Invalid, match="entered by another task"):
                    await WRITES[write](db)
        await db.set(("B",), 2)

    in_asyncio(work)
    assert not other["A"] and other.get(("B",)) == b"2"


def test_the_end_of_a_block_that_another_task_entered_raises_by_itself(larch, in_asyncio, other):
    async def work(db):
        async def enter(stack):
            await stack.enter_async_context(db.atomic())
            await db.set(("A",), 1)

        with pytest.raises(larch.Invalid, match="another task or thread than ends it"):
            async with AsyncExitStack() as stack:
                await asyncio.create_task(enter(stack))

    in_asyncio(work)
    assert not other["A"]


def test_an_exception_notes_that_its_block_was_entered_by_another_task(in_asyncio):
    async def work(db):
        with pytest.raises(KeyError) as raised:
            async with AsyncExitStack() as stack:
                await asyncio.create_task(stack.enter_async_context(db.atomic()))
                raise KeyError
        assert "entered by another task" in raised.value.__notes__[0]

    in_asyncio(work)


@pytest.mark.parametrize("state", ["waits", "cancelled", "failed"])
def test_a_block_stops_no_other_tasks_write_unless_its_task_has_returned(in_asyncio, other, state):
    async def work(db):
        block, entered = db.atomic(), asyncio.Event()

        async def enter():
            await block.__aenter__()
            entered.set()
            if state == "failed":
                raise KeyError
            await asyncio.Event().wait()

        task = asyncio.create_task(enter())
        await entered.wait()
        if state == "cancelled":
            task.cancel()
            await asyncio.wait([task])
        await db.set(("A",), 1)
        task.cancel()
        await asyncio.gather(task, return_exceptions=True)

    in_asyncio(work)
    assert other["A"]


@known_issue("In a block with no call yet, the task looks like a background one, whose write must be stored")
def test_a_task_that_a_block_gathers_later_changes_nothing_if_the_block_fails(larch, in_asyncio, other):
    async def work(db):
        async def save():
            await db.set(("A",), 1)

        with pytest.raises((larch.ConditionFailed, larch.Invalid)):
            async with db.atomic() as block:
                task = asyncio.create_task(save())
                await asyncio.sleep(0)
                await asyncio.gather(task)
                block.expect_exists(("NOTHING",))

    in_asyncio(work)
    promised(not other["A"])


def test_a_shielded_coroutine_changes_nothing_after_a_timeout_has_failed_its_block(larch, in_asyncio, other):
    async def work(db):
        failed, over = asyncio.Event(), asyncio.Event()

        async def save():
            await failed.wait()
            with suppress(larch.Invalid):
                await db.set(("A",), 1)
            over.set()

        with pytest.raises(TimeoutError):
            async with db.atomic():
                await asyncio.wait_for(asyncio.shield(save()), 0.01)
        failed.set()
        await over.wait()

    in_asyncio(work)
    assert not other["A"]


def test_a_task_that_a_failed_block_refuses_still_gives_back_its_lock(in_asyncio, other):
    async def work(db):
        locked, gathered = asyncio.Event(), asyncio.Event()

        async def notify():
            async with db.lock(("PAT",)):
                locked.set()
                await gathered.wait()

        with pytest.raises(KeyError):
            async with db.atomic():
                task = asyncio.create_task(notify())
                await locked.wait()
                raise KeyError
        gathered.set()
        await asyncio.gather(task)
        assert other.lock(("PAT",), timeout=0)

    in_asyncio(work)


def test_a_block_that_outlasts_a_locks_with_applies_nothing(larch, db, other):
    grant = db.lock(("PAT",))
    with pytest.raises(larch.Invalid, match="ended inside the block"), db.atomic(), grant:
        db.set(("PAT", 7), "too late")
    assert other.lock(("PAT",), timeout=0) and other.get(("PAT", 7)) is None


@pytest.mark.parametrize("how", ["task", "wait_for"])
def test_a_walk_that_a_block_makes_reads_in_it_whoever_runs_it(larch, in_asyncio, other, how):
    async def work(db):
        with pytest.raises(larch.ConditionFailed):
            async with db.atomic():
                await db.set(("A", 2), 2)
                assert await RUN_BY[how](anext(db["A"].items(), None)) == (2, b"2")
                assert await RUN_BY[how](anext(db["A"].children(), None)) == db["A", 2]
                assert await RUN_BY[how](anext(db["A"].walk(), None)) == (("A", 2), b"2")
                other.set(("A", 1), 1)

    in_asyncio(work)


def test_only_the_blocks_own_task_can_begin_its_walk_after_its_end(larch, in_asyncio):
    async def work(db):
        async with db.atomic():
            await db.set(("A", 1), 1)
            own = db["A"].items()
            late = asyncio.create_task(anext(db["A"].items()))
        with pytest.raises(larch.Invalid, match="has ended"):
            await late
        assert await anext(own) == (1, b"1")

    in_asyncio(work)


def test_a_call_that_its_block_did_not_wait_for_fails_with_it(larch, in_asyncio, other):
    async def work(db):
        with pytest.raises(larch.Invalid, match="not awaited"):
            async with db.atomic():
                await db.set(("A", 1), 1)
                late = asyncio.create_task(db.set(("A", 2), 2))
        with pytest.raises(larch.Invalid, match="has ended"):
            await late

    in_asyncio(work)
    assert not other["A"]


def test_tasks_that_began_before_a_block_or_outlive_it_are_free_of_it(in_asyncio, other):
    async def work(db):
        async def edit(number):
            async with db.atomic():
                await asyncio.gather(db.increment(("N",)), db.get(("A", number)), db.set(("A", number), 1))
                later = asyncio.create_task(go_on(number))
            await later

        async def go_on(number):
            async with db.atomic():
                await asyncio.gather(db.set(("B", number), 1))

        await asyncio.gather(*map(edit, range(5)))

    in_asyncio(work)
    assert other.get(("N",)) == b"5" and len(other["A"].to_dict()) == len(other["B"].to_dict()) == 5


def test_asyncio_methods_are_coroutine_functions(in_asyncio):
    async def work(db):
        return [inspect.iscoroutinefunction(method) for method in (db.set, db["A"].set)]

    assert in_asyncio(work) == [True, True]


def test_a_thread_that_a_block_hands_its_work_to_is_refused_and_fails_it(larch, db):
    async def main():
        with pytest.raises(larch.Invalid, match="atomic block"), db.atomic():
            db.set(("A", 1), 1)
            with pytest.raises(larch.Invalid, match="thread"):
                await asyncio.to_thread(db.set, ("A", 2), 2)

    asyncio.run(main())
    assert not db["A"]


def test_a_deferred_scope_covers_no_other_thread(shared, db):
    async def main():
        with db.deferred():
            shared.agents[0].pause()
            try:
                write = asyncio.create_task(asyncio.to_thread(db.set, ("B",), 1))
                done, _ = await asyncio.wait([write], timeout=0.2)
            finally:
                shared.agents[0].resume()
            await write
            assert not done

    asyncio.run(main())


@contextmanager
def wrapped_blocking(db):
    with db.atomic():
        yield


@contextmanager
def delegating(db):
    yield from wrapped_blocking.__wrapped__(db)


class Transaction:
    def __init__(self, db):
        self.block = db.atomic()

    def begin(self):
        self.block.__enter__()

    def __enter__(self):
        self.begin()

    def __exit__(self, *exception):
        return self.block.__exit__(*exception)


class Driven:
    def __init__(self, db):
        self.steps = wrapped_blocking.__wrapped__(db)

    def __enter__(self):
        next(self.steps)

    def __exit__(self, kind, error, trace):
        self.steps.throw(error) if error else next(self.steps, None)


@pytest.mark.parametrize("block", [lambda db: db.atomic(), wrapped_blocking, delegating, Transaction, Driven],
                         ids=["bare", "wrapped", "delegating", "class", "driven"])
def test_a_generators_block_takes_its_own_writes_and_refuses_its_callers(larch, db, block):
    def beds():
        with block(db):
            db.increment(("N",))
            yield 1
            db.increment(("N",))

    assert [db.get(("BED", bed)) for bed in beds()] == [None]
    for bed in beds():
        with pytest.raises(larch.Invalid, match="generator"):
            db.set(("BED", bed), "Ada")
        break
    with block(db):
        db.increment(("N",))
    assert db.get(("N",)) == b"3" and not db["BED"]


@pytest.mark.parametrize("write", WRITES)
@pytest.mark.parametrize("block", [lambda db: db.atomic(), wrapped], ids=["bare", "wrapped"])
def test_an_async_generators_block_refuses_its_callers_writes(larch, in_asyncio, other, block, write):
    async def work(db):
        async def beds():
            async with block(db):
                await asyncio.gather(db["N"].increment())
                yield 1
                await db["N"].increment()

        assert [await db.get(("BED", bed)) async for bed in beds()] == [None]
        async with block(db):
            await db["N"].increment()
        async for _ in beds():
            break
        with pytest.raises(larch.Invalid, match="generator"):
            await WRITES[write](db)

    in_asyncio(work)
    assert other.get(("N",)) == b"3" and not other["A"]


def free_beds(db):
    with db.atomic():
        yield 1


def test_a_generators_block_refuses_the_writes_of_a_context_manager_that_loops_over_it(larch, db):
    @contextmanager
    def admitted():
        for bed in free_beds(db):
            db.set(("BED", bed), "Ada")
            break
        yield

    class Admission(ExitStack):
        def __enter__(self):
            for bed in free_beds(db):
                return db.set(("BED", bed), "Ada")

    for manager in (admitted, Admission):
        with pytest.raises(larch.Invalid, match="has yielded"), manager():
            pass


def test_closing_a_generator_raises_if_that_drops_writes(larch, db):
    def counted():
        with db.atomic():
            db.increment(("N",))
            yield 1

    reads, writes = free_beds(db), counted()
    next(reads)
    reads.close()
    next(writes)
    with pytest.raises(larch.Invalid, match="writes are dropped"):
        writes.close()
    assert not db["N"]


def test_a_generator_that_has_finished_refuses_no_write(db, other):
    def each(stack):
        yield stack.enter_context(other.atomic())

    with ExitStack() as stack:
        next(stack.enter_context(session.atomic()) for session in [db])
        list(each(stack))
        db.set(("A",), 1)
        other.set(("B",), 1)
    assert db["A"] and db["B"]


def test_an_async_generator_that_awaits_refuses_no_write(in_asyncio, other):
    async def work(db):
        async def results():
            try:
                async with asyncio.timeout(0):
                    while True:
                        await asyncio.sleep(0)
            except TimeoutError:
                await db.set(("A",), 1)
            yield 1

        async def batches():
            async with db.atomic():
                async for row in results():
                    pass
            yield row

        async for row in batches():
            assert row == 1

    in_asyncio(work)
    assert other["A"]
