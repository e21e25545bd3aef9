"""Callers that are interrupted or cancelled in the middle of a call."""

import asyncio
import contextvars
import gc
import itertools
import subprocess
import sys
from pathlib import Path

import pytest

from cluster import LARCH, ROOT, wait_for
from load import lock_holder


def test_a_lock_call_holds_nothing_wherever_an_interrupt_meets_it(db, other):
    def interrupt(frame, event, function):
        # Python runs a signal's handler as a function begins, and as one in C returns.
        if event in ("call", "c_return") and next(events) == place:
            raise KeyboardInterrupt

    for place in itertools.count():
        events = itertools.count()
        try:
            sys.setprofile(interrupt)  # Raising takes it off again.
            db.lock(("PAT", place))
            break
        except KeyboardInterrupt:
            db.set(("LATER",), 1)
            assert other.lock(("PAT", place), timeout=0)
        finally:
            sys.setprofile(None)
    assert place > 3


def test_a_with_holds_nothing_wherever_an_interrupt_meets_it(db, other):
    def interrupt(frame, event, function):
        # No handler runs between `with` and its body, or once the lock has been given back.
        is_here = frame.f_code is edit.__code__
        if event in ("call", "c_return") and not is_here and next(events) == place:
            raise KeyboardInterrupt

    def edit():
        with db.lock(("PAT", place)):
            pass

    for place in itertools.count():
        events = itertools.count()
        try:
            sys.setprofile(interrupt)
            edit()
            break
        except KeyboardInterrupt:
            db.set(("LATER",), 1)
            assert other.lock(("PAT", place), timeout=0)
        finally:
            sys.setprofile(None)
    assert place > 6


def interrupt_a_block_everywhere(db, in_handler, afterwards):
    def interrupt(frame, event, function):
        if event in ("call", "c_return") and frame.f_code is not edit.__code__ and next(events) == place:
            raise KeyboardInterrupt

    def edit():
        with db.atomic():
            pass

    def is_interrupted():
        try:
            sys.setprofile(interrupt)
            edit()
            return False
        except KeyboardInterrupt:
            in_handler(place)
        finally:
            sys.setprofile(None)
        gc.collect()
        afterwards(place)
        return True

    for place in range(1000):
        events = itertools.count()
        if not contextvars.copy_context().run(is_interrupted):  # An ended scope that stays would add events.
            break
    assert 6 < place < 999


def is_stored(db, other, place):
    db.set(("LATER", place), 1)
    return other.get(("LATER", place)) == b"1"


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_no_block_stays_open_once_its_interrupt_has_been_handled(db, other):
    def check(place):
        assert is_stored(db, other, place)

    interrupt_a_block_everywhere(db, lambda place: None, check)


def test_a_write_in_the_handler_of_a_blocks_interrupt_is_stored(db, other):
    def check(place):
        assert is_stored(db, other, place)

    interrupt_a_block_everywhere(db, check, lambda place: None)


BEHIND = {
    "read": lambda db: db.get(("DRUG",)),
    "write": lambda db: db.set(("DRUG",), 1),
    "lock": lambda db: db.lock(("DRUG",)),
    "unlock": lambda db: db.unlock(("DRUG",)),
}


def test_a_grant_that_no_task_saw_passes_on_the_warning(larch, shared, other):
    async def cancel_as_the_grant_arrives(kind):
        async with await larch.aio.connect(shared.agents[0].socket) as db:
            waiting = asyncio.create_task(db.lock(("PAT", kind)))
            behind = asyncio.create_task(BEHIND[kind](db))
            await asyncio.sleep(0)
            wait_for(lambda: any(lock["process"] != dead.pid and lock["count"]
                                 for lock in shared.listing("locks", f'^PAT("{kind}")')), what="the grant")
            for _ in range(3):  # Their answers come behind the grant, and behind the call after it.
                other.set(("LATER",), 1)
            waiting.cancel()
            await asyncio.gather(waiting, behind, return_exceptions=True)
            assert waiting.cancelled()

    with lock_holder(shared, "^PAT") as (dead, _):
        pass
    for kind in BEHIND:
        asyncio.run(cancel_as_the_grant_arrives(kind))
        assert other.lock(("PAT", kind), timeout=30).after_expiry, kind
        other.unlock_all()
        assert not other.lock(("PAT", kind), timeout=30).after_expiry, kind
        other.unlock_all()


def test_a_warning_counts_as_heard_only_once_a_task_has_its_grant(larch, shared, other):
    def connect():
        return larch.aio.connect(shared.agents[0].socket)

    async def granted_unseen(db, name, *behind):
        tasks = [asyncio.create_task(db.lock(each)) for each in (name, *behind)]
        await asyncio.sleep(0)
        wait_for(lambda: any(lock["process"] != dead.pid and lock["count"]
                             for lock in shared.listing("locks", f"^{name[0]}")), what="the grant")
        for _ in range(3):  # Their answers come behind the grant.
            other.set(("LATER",), 1)
        tasks[0].cancel()
        return tasks

    async def main():
        for name, behind in [((1,), (1,)), ((2,), (2, 1)), ((3, 1), (3,))]:
            async with await connect() as db:
                first, second = await granted_unseen(db, ("PAT", *name), ("PAT", *behind))
                await asyncio.wait([first, second])
                assert first.cancelled() and second.result().after_expiry, behind

        for turns in range(2):  # The task's own cancel comes after the close, or just before.
            async with await connect() as db:
                first, = await granted_unseen(db, ("PAT", "closed", turns))
                for _ in range(turns):
                    await asyncio.sleep(0)
            await asyncio.wait([first])
            assert first.cancelled() and other.lock(("PAT", "closed", turns), timeout=30).after_expiry
            other.unlock_all()

        async with await connect() as db:
            assert (await db.lock(("PAT", "heard"))).after_expiry
            assert (await db.lock(("PAT", "heard", 1))).after_expiry  # It stands while the lock is held.
        assert not other.lock(("PAT", "heard"), timeout=30).after_expiry
        assert not other.lock(("PAT", "heard", 1)).after_expiry

    with lock_holder(shared, "^PAT") as (dead, _):
        pass
    asyncio.run(main())


def test_a_warning_is_not_heard_by_a_poll(larch, shared, other):
    with lock_holder(shared, "^PAT"):
        pass
    for is_read in (False, True):
        with larch.connect(shared.agents[0].socket) as db:
            call = db._handle.lock((("PAT", is_read),), False, -1, (1, True, False))
            assert call.ended(60_000)  # This is larch_poll.
            if is_read:
                assert call.result()[1]
        assert other.lock(("PAT", is_read), timeout=30).after_expiry != is_read


def test_try_lock_leaves_a_warning_for_the_next_holder(larch, shared, other):
    with lock_holder(shared, "^PAT"):
        pass
    with larch.connect(shared.agents[0].socket) as db:
        assert db.try_lock(("PAT", 1), timeout=60)
        db.unlock(("PAT", 1))
        assert db.try_lock(("PAT", 2))
    assert other.lock(("PAT", 1)).after_expiry and other.lock(("PAT", 2)).after_expiry


def run_c_program(name, cluster, folder, *argv):
    build = Path(LARCH).parent
    subprocess.run(["cc", f"-I{ROOT}/src/capi", Path(__file__).with_name(name),
                    f"-L{build}", f"-Wl,-rpath,{build}", "-llarch", "-o", folder / "program"], check=True)
    return subprocess.run([folder / "program", *argv], env=cluster.environment(), timeout=120).returncode


@pytest.mark.parametrize("way", ["cancel", "signal"])
def test_a_thread_that_is_taken_from_its_wait_harms_no_other_session(make_cluster, folder, way):
    assert run_c_program("cancelled_waiter.c", make_cluster(), folder, way) == 0


def test_a_thread_with_a_cancel_pending_can_let_go_of_its_client(shared, folder):
    assert run_c_program("cancelled_owner.c", shared, folder) == 0


@pytest.mark.parametrize("call", ["state", "cached", "deferred", "awaited"])
def test_a_handler_that_stays_inside_a_call_harms_no_other_session(shared, folder, call):
    assert run_c_program("staying_handler.c", shared, folder, call) == 0
