"""Whose calls Python's atomic blocks and deferred scopes have: an open block takes its whole session."""

import asyncio
import contextvars
import gc
import inspect
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack, ExitStack, contextmanager, nullcontext, suppress

import pytest


async def in_group(work):
    with suppress(ExceptionGroup):
        async with asyncio.TaskGroup() as group:
            task = group.create_task(work)
    return task.result()


RUN_BY = {
    "task": asyncio.create_task,
    "fresh context": lambda work: asyncio.create_task(work, context=contextvars.Context()),
    "gather": asyncio.gather,
    "shield": asyncio.shield,
    "group": in_group,
}
WRITES = {
    "set": lambda db: db.set(("A",), 1),
    "increment": lambda db: db["A"].increment(),
    "add": lambda db: db["A"].add(),
    "update": lambda db: db["A"].update({1: 1}),
    "replace": lambda db: db["A"].replace({1: 1}),
    "merge": lambda db: db["A"].merge(db["B"]),
}
WAYS_OUT = "session of your own.*its handle"


@pytest.mark.parametrize("how", RUN_BY)
@pytest.mark.parametrize("commits", [False, True])
def test_a_blocks_handle_serves_any_task(larch, in_asyncio, other, how, commits):
    async def work(db):
        with suppress(larch.ConditionFailed):
            async with db.atomic() as block:
                await RUN_BY[how](block.set(("A", 1), 1))
                await RUN_BY[how](block["A"].update({2: 2}))
                assert await db["A"].to_dict() == {1: b"1", 2: b"2"} and not other["A"]
                block.expect_exists(("NOTHING",), not commits)
        with pytest.raises(larch.Invalid, match="has ended"):
            await block.set(("A", 3), 3)

    in_asyncio(work)
    assert other["A"].to_dict() == ({1: b"1", 2: b"2"} if commits else {})


@pytest.mark.parametrize("how, write", [*((how, "set") for how in RUN_BY), *(("task", w) for w in WRITES)])
def test_another_tasks_write_is_refused_and_fails_the_block(larch, in_asyncio, other, how, write):
    async def work(db):
        await db.set(("B",), 1)
        with pytest.raises(larch.Invalid, match="was refused"):
            async with db.atomic():
                with pytest.raises(larch.Invalid, match=WAYS_OUT):
                    await RUN_BY[how](WRITES[write](db))
                await db.set(("INDEX",), 1)

    in_asyncio(work)
    assert not other["A"] and not other["INDEX"]


@pytest.mark.parametrize("raises", [False, True])
@pytest.mark.parametrize("by_handle", [False, True])
def test_a_task_that_the_block_never_awaits_changes_nothing(larch, in_asyncio, other, raises, by_handle):
    async def work(db):
        with pytest.raises(KeyError if raises else larch.Invalid):
            async with db.atomic() as block:
                await db.set(("A", 1), 1)
                late = asyncio.create_task((block if by_handle else db).set(("A", 2), 2))
                if raises:
                    raise KeyError
        with pytest.raises(larch.Invalid):
            await late

    in_asyncio(work)
    assert not other["A"]


def test_another_threads_calls_are_refused_unless_they_use_the_handle(larch, db):
    def nested():
        with db.atomic():
            pass

    with ThreadPoolExecutor(1) as thread:
        with db.atomic() as block:
            thread.submit(block.set, ("A",), 1).result()
            for call in [lambda: db.get(("A",)), db.walk, lambda: db.lock(("A",)), db.barrier, nested]:
                with pytest.raises(larch.Invalid, match=WAYS_OUT):
                    thread.submit(call).result()
            with db.atomic(), pytest.raises(larch.Invalid, match="inner one"):
                thread.submit(block.get, ("A",)).result()
        with pytest.raises(larch.Invalid, match=WAYS_OUT), db.atomic():
            db.set(("A",), 2)
            thread.submit(db.set, ("B",), 1).exception()
        assert thread.submit(db.get_many, [("A",), ("B",)]).result() == [b"1", None]


def test_a_blocking_sessions_block_belongs_to_the_task_that_opened_it(larch, db):
    async def write():
        db.set(("A", 2), 2)

    async def main():
        with pytest.raises(larch.Invalid, match=WAYS_OUT), db.atomic():
            db.set(("A", 1), 1)
            await asyncio.create_task(write())

    asyncio.run(main())
    assert not db["A"]


def test_a_block_that_one_task_enters_for_another_changes_nothing(larch, in_asyncio, other):
    async def work(db):
        with pytest.raises(larch.Invalid, match=WAYS_OUT):
            async with AsyncExitStack() as stack:
                await asyncio.create_task(stack.enter_async_context(db.atomic()))
                await db.set(("A",), 1)
        await db.set(("B",), 2)

    in_asyncio(work)
    assert not other["A"] and other.get(("B",)) == b"2"


def test_a_block_fails_if_another_task_ends_a_locks_with_in_it(larch, in_asyncio, other):
    async def work(db):
        stack = AsyncExitStack()
        await stack.enter_async_context(db.lock(("A",)))
        with pytest.raises(larch.Invalid, match="ended inside the block"):
            async with db.atomic():
                await db.set(("A",), 1)
                await asyncio.gather(stack.aclose())

    in_asyncio(work)
    assert not other["A"]


def test_a_block_that_outlasts_a_locks_with_applies_nothing(larch, db, other):
    grant = db.lock(("PAT",))
    with pytest.raises(larch.Invalid, match="ended inside the block"), db.atomic(), grant:
        db.set(("PAT", 7), "too late")
    assert other.lock(("PAT",), timeout=0) and other.get(("PAT", 7)) is None


def test_asyncio_methods_are_coroutine_functions(in_asyncio):
    async def work(db):
        return [inspect.iscoroutinefunction(method) for method in (db.set, db["A"].set)]

    assert in_asyncio(work) == [True, True]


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


def test_nothing_vouches_for_a_write_inside_a_block(larch, db):
    with db.atomic():
        for call in [db.barrier, db.deferred().__enter__]:
            with pytest.raises(larch.Invalid, match="can't vouch"):
                call()


def test_a_barrier_waits_for_a_block_of_its_scope(larch, shared):
    db = larch.connect(shared.agents[0].socket, timeout=1)
    shared.agents[0].pause()
    try:
        with pytest.raises(larch.OutcomeUnknown), db.deferred():
            with pytest.raises(larch.OutcomeUnknown), db.atomic():
                db.set(("A",), 1)
    finally:
        shared.agents[0].resume()
    shared.await_sound()
    with suppress(larch.OutcomeUnknown):
        db.close()


@pytest.mark.parametrize("kind", ["atomic", "deferred"])
def test_a_decorator_refuses_a_function_that_would_run_after_it(db, kind):
    async def coroutine():
        db.set(("A",), 1)

    def generator():
        yield db.set(("A",), 1)

    for function in [coroutine, generator, lambda: generator()]:
        with pytest.raises(TypeError, match="generator"):
            getattr(db, kind)()(function)()
        with pytest.raises(TypeError, match="generator"):
            db.transact(lambda block: function())
    assert not db["A"]


def plain_beds(db):
    with db.atomic():
        yield 1


def stacked_beds(db):
    with ExitStack() as stack:
        stack.enter_context(db.atomic())
        yield 1


@contextmanager
def wrapped(db):
    with db.atomic():
        yield


def wrapped_beds(db):
    with wrapped(db):
        yield 1


@pytest.mark.parametrize("beds", [plain_beds, stacked_beds, wrapped_beds])
@pytest.mark.parametrize("call", [lambda db: db.set(("BED",), "Ada"), lambda db: db.get(("BED",))],
                         ids=["write", "read"])
@pytest.mark.parametrize("next_call", [False, True])
def test_an_abandoned_block_fails_the_next_call_and_the_close(larch, db, other, beds, call, next_call):
    for _ in beds(db):
        call(db)
        break
    if next_call:
        with pytest.raises(larch.Invalid, match="left unfinished"):
            db.set(("TOLD",), 1)
        assert db.lock(("BED",))
    with pytest.raises(larch.Invalid, match="left unfinished"):
        db.close()
    assert not other["BED"] and not other["TOLD"] and other.lock(("BED",), timeout=0)


def test_a_close_fails_if_a_block_is_still_open(larch, db, other):
    beds = plain_beds(db)
    db.set(("BED", next(beds)), "Ada")
    with pytest.raises(larch.Invalid, match="left unfinished"):
        db.close()
    assert not other["BED"]


@pytest.mark.parametrize("ending", ["pass", "beds.close()"])
def test_an_exit_tells_of_a_block_that_was_dropped(shared, ending):
    script = f"""if True:
        import larch
        def free_beds():
            with db.atomic():
                yield 1
        db = larch.connect()
        beds = free_beds()
        db.set(("BED", next(beds)), "Ada")
        {ending}
    """
    done = subprocess.run([sys.executable, "-c", script], env=shared.environment(), capture_output=True,
                          check=True, timeout=60)
    assert b"left unfinished" in done.stderr


def test_an_abandoned_level_fails_the_block_around_it(larch, db):
    with pytest.raises(larch.Invalid, match="left unfinished"), db.atomic():
        db.set(("A",), 1)
        for bed in plain_beds(db):
            db.set(("BED", bed), "Ada")
            break
    with pytest.raises(larch.Invalid, match="left unfinished"):
        db.close()


def test_a_generators_block_commits_if_it_ends_and_is_harmless_if_empty(db, other):
    for bed in plain_beds(db):
        db.set(("BED", bed), "Ada")
    next(plain_beds(db))
    assert db["BED"] and other["BED"]


def test_a_task_that_is_dropped_in_a_block_frees_its_session_and_says_so(larch, shared, other):
    async def main():
        db = await larch.aio.connect(shared.agents[0].socket)

        async def forgotten():
            async with db.atomic():
                await db.set(("A",), 1)
                await asyncio.Event().wait()

        asyncio.create_task(forgotten())
        await asyncio.sleep(0)
        gc.collect()
        for call in [db.get(("A",)), db.close()]:
            with pytest.raises(larch.Invalid, match="left unfinished"):
                await call

    asyncio.run(main())
    assert not other["A"]


@pytest.mark.parametrize("kind", ["atomic", "deferred"])
def test_the_collector_changes_no_context_as_it_ends_a_scope(in_asyncio, kind):
    """A change during another `ContextVar.set` crashes Python 3.11."""

    async def work(db):
        async def forgotten():
            async with getattr(db, kind)():
                await asyncio.Event().wait()

        asyncio.create_task(forgotten())
        await asyncio.sleep(0)
        context = contextvars.Context()
        context.run(gc.collect)
        assert len(context) == 0 and db._seat.here() is db._handle

    in_asyncio(work)


@pytest.mark.parametrize("has_thread", [False, True])
def test_a_forked_workers_end_frees_its_locks(shared, db, has_thread):
    script = f"""if True:
        import larch, multiprocessing, threading
        def finish():
            threading.main_thread().join()
            db.set(("LAST",), 1)
        def work():
            global db
            db = larch.connect()
            db.lock(("PAT",))
            threading.Thread(target=finish).start() if {has_thread} else db.set(("LAST",), 1)
        multiprocessing.get_context("fork").Process(target=work).start()
    """
    subprocess.run([sys.executable, "-c", script], env=shared.environment(), check=True, timeout=60)
    assert not db.lock(("PAT",), timeout=30).after_expiry and db["LAST"]


def test_lock_raises_at_its_timeout_and_try_lock_returns_a_boolean(larch, db, other):
    assert other.lock(("A",))
    with pytest.raises(larch.LockTimeout, match="within 0 s"):
        db.lock(("A",), timeout=0)
    assert db.try_lock(("A",)) is False and db["A", 1].try_lock(0.01) is False
    with db.atomic() as block:
        with pytest.raises(larch.LockTimeout):
            block.lock(("A",), timeout=0)
        assert block.try_lock(("A",)) is False and block.increment(("N",)) == 1
    assert db["B"].try_lock(shared=True) is True and not other.try_lock(("B",))
    db["B"].unlock(shared=True)
    assert other.try_lock(("B",))
    with pytest.raises(larch.Invalid):
        db.try_lock(("not a name",))


@pytest.mark.parametrize("ending", ["raises", "level raises", "conflict", "commits"])
def test_a_task_that_a_failed_block_started_never_writes(larch, in_asyncio, other, ending):
    async def work(db):
        over = asyncio.Event()

        async def index():
            await over.wait()
            await db.set(("INDEX",), 1)

        with suppress(KeyError, larch.Conflict):
            async with db.atomic():
                await db.increment(("ORD",))
                with suppress(IndexError):
                    async with db.atomic():
                        late = asyncio.create_task(index())
                        if ending == "level raises":
                            raise IndexError
                if ending == "raises":
                    raise KeyError
                if ending == "conflict":
                    other.increment(("ORD",))
        over.set()
        await asyncio.gather(db.set(("NEXT",), 1))
        with nullcontext() if ending == "commits" else pytest.raises(larch.Invalid, match="that failed"):
            await late

    in_asyncio(work)
    assert bool(other["INDEX"]) == (ending == "commits") and other["NEXT"]


def test_nor_does_a_thread_that_has_its_context(larch, db, other):
    with suppress(KeyError), db.atomic():
        context = contextvars.copy_context()
        raise KeyError
    with ThreadPoolExecutor(1) as thread:
        with pytest.raises(larch.Invalid, match="that failed"):
            thread.submit(context.run, db.set, ("A",), 1).result()
        thread.submit(context.run, other.set, ("B",), 1).result()
    assert not db["A"] and db["B"]


def test_an_outer_handles_calls_belong_to_the_level_that_is_open(larch, db):
    with pytest.raises(larch.Invalid, match="left unfinished"), db.atomic() as block:
        for bed in plain_beds(db):
            block.set(("BED", bed), "Ada")
            break
    with pytest.raises(larch.Invalid, match="left unfinished"):
        db.get(("BED",))
    with db.atomic() as block:
        with suppress(KeyError), db.atomic():
            block["BED"] = {1: "undone", 2: "undone"}
            beds = block["BED"].items()
            next(beds)
            raise KeyError
        with pytest.raises(larch.Invalid, match="has ended"):
            next(beds)
    with pytest.raises(larch.Invalid, match="left unfinished"):
        db.close()


def test_the_blocks_of_two_sessions_may_fail_in_any_order(db, other):
    first, second = db.atomic(), other.atomic()
    first.__enter__(), second.__enter__()
    for block in first, second:
        block.__exit__(KeyError, KeyError(), None)
    assert [db.increment(("N",)), other.increment(("N",))] == [1, 2]


def test_a_forked_worker_waits_for_the_session_that_its_return_drops(shared, db):
    script = """if True:
        import contextlib, larch, multiprocessing
        def work():
            db = larch.connect()
            db.lock(("WORKER",))
            with contextlib.suppress(KeyboardInterrupt), db.deferred():
                db.set(("LAST",), 1)
                raise KeyboardInterrupt  # So the write is not awaited, and the close has to wait for it.
        multiprocessing.get_context("fork").Process(target=work).start()
    """
    subprocess.run([sys.executable, "-c", script], env=shared.environment(), check=True, timeout=120)
    assert not db.lock(("WORKER",), timeout=30).after_expiry and db["LAST"]


@pytest.mark.parametrize("failure", ['list(db.walk(("not a name",)))', "db.transact(lambda _: db.set(1, 1))"])
def test_a_failure_keeps_no_dropped_session_open(shared, failure):
    script = f"""if True:
        import contextlib, gc, larch
        def visit(db):
            db.lock(("VISITED",))
            with contextlib.suppress(larch.Invalid, TypeError):
                {failure}
        gc.disable()
        visit(larch.connect())
        assert larch.connect().lock(("VISITED",), timeout=20)
    """
    subprocess.run([sys.executable, "-c", script], env=shared.environment(), check=True, timeout=60)
