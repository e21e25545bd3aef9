"""A signal arrives before each instruction of a `with` in turn, and its handler raises."""

import _thread
import asyncio
import gc
import itertools
import signal
import sys
from contextlib import ExitStack, nullcontext
from contextvars import copy_context
from functools import partial

import pytest

# A coroutine may be interrupted between its call and its `await`.
pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


class Interrupt(BaseException):
    pass


class Trip:
    """`-Trip()` leaves the signal pending. After a call, Python would run the handler at once."""

    __neg__ = staticmethod(partial(_thread.interrupt_main, signal.SIGUSR1))


@pytest.fixture(autouse=True)
def raising_handler():
    def handler(number, frame):
        raise Interrupt

    before = signal.signal(signal.SIGUSR1, handler)
    gc.disable()  # A finalizer of other garbage would swallow the interrupt.
    yield
    gc.enable()
    signal.signal(signal.SIGUSR1, before)


def signal_before(place):
    steps, trip = itertools.count(), Trip()

    def trace(frame, event, argument):
        frame.f_trace_opcodes = True
        if event == "opcode" and next(steps) == place:
            sys.settrace(None)
            return -trip
        return trace

    sys.settrace(trace)


def stop_signalling():
    sys.settrace(None)


def interrupt_everywhere(work, in_handler):
    def is_interrupted(place):
        try:
            signal_before(place)
            work(place)
            stop_signalling()
            return False
        except Interrupt:
            in_handler(place)
            return True

    # Each has its own context, since an ended scope that stayed would add steps for ever.
    assert next(place for place in itertools.count() if not copy_context().run(is_interrupted, place)) > 10


class Traced:
    """Runs a coroutine in its caller's task. Only its own steps are interrupted, and not the loop's."""

    def __init__(self, coroutine, place):
        self.coroutine, self.place = coroutine, place

    def __await__(self):
        signal_before(self.place)
        while True:
            try:
                waited_for = self.coroutine.send(None)
                trace = sys.gettrace()
                stop_signalling()
            except StopIteration:
                return stop_signalling()
            except Interrupt as interrupt:
                if self.coroutine.cr_frame is None:
                    raise
                trace, waited_for = None, self.coroutine.throw(interrupt)
            yield waited_for
            sys.settrace(trace)


async def interrupt_everywhere_in_asyncio(work, in_handler):
    async def is_interrupted(place):
        try:
            await Traced(work(place), place)
            return False
        except Interrupt:
            await in_handler(place)
            return True

    place = 0
    while await asyncio.create_task(is_interrupted(place)):
        place += 1
    assert place > 10


@pytest.mark.parametrize("kind", ["atomic", "deferred"])
def test_a_scope_has_ended_when_its_interrupt_is_handled(db, other, kind):
    def work(place):
        with getattr(db, kind)():
            pass

    def check(place):
        assert db._seat.here() is db._handle, place
        db.set(("LATER",), place)
        assert int(other.get(("LATER",))) == place

    interrupt_everywhere(work, check)


@pytest.mark.parametrize("kind", ["atomic", "deferred"])
def test_an_asyncio_scope_has_ended_when_its_interrupt_is_handled(in_asyncio, other, kind):
    async def main(db):
        async def work(place):
            async with getattr(db, kind)():
                pass

        async def check(place):
            assert db._seat.here() is db._handle, place
            await asyncio.gather(db.set(("LATER",), place))
            assert int(other.get(("LATER",))) == place

        await interrupt_everywhere_in_asyncio(work, check)

    in_asyncio(main)


@pytest.mark.parametrize("how", ["plain", "node", "conditional", "named", "either"])
def test_a_lock_is_given_back_once(db, other, how):
    def plain(place):
        with db.lock(("PAT", place)):
            pass

    def node(place):
        with db["PAT", place].lock(timeout=60):
            pass

    def conditional(place):
        with db.lock(("PAT", place), timeout=60) if other else None:
            pass

    def either(place):
        with db.lock(("PAT", place), timeout=60) or other:
            pass

    def named(place):
        with (grant := db.lock(("PAT", place), timeout=60)):
            assert grant

    def check(place):
        db.set(("LATER",), 1)
        assert other.lock(("PAT", place), timeout=0), place

    work = {each.__name__: each for each in [plain, node, conditional, either, named]}[how]
    interrupt_everywhere(work, check)

    # A second unlock would free the program's own hold of the name.
    def check_still_held(place):
        db.set(("LATER",), 1)
        assert not other.try_lock(("PAT", "held")), place

    db.lock(("PAT", "held"))
    interrupt_everywhere(lambda place: work("held"), check_still_held)


@pytest.mark.parametrize("of_node", [False, True])
def test_a_lock_that_is_called_with_starred_options_is_given_back(db, other, of_node):
    def work(place):
        lock = db["PAT", place].lock if of_node else partial(db.lock, ("PAT", place))
        with lock(**{"timeout": 60}):
            pass

    def check(place):
        db.set(("LATER",), 1)
        assert other.lock(("PAT", place), timeout=0), place

    interrupt_everywhere(work, check)


def test_an_exception_that_drops_a_grant_later_leaves_its_lock(db, other):
    def fail():
        raise Interrupt

    with pytest.raises(Interrupt):
        print(db.lock(("PAT", 1)), db.lock(("PAT", 2), **{"timeout": 60}), db.lock(("PAT", 3)), fail())
    db.set(("LATER",), 1)
    assert not any(other.try_lock(("PAT", number)) for number in (1, 2, 3))


def test_a_named_grant_is_given_back_if_an_interrupt_follows_its_enter(larch, db, other, monkeypatch):
    """As one can from Python 3.14."""
    enter = larch.Grant.__enter__

    def interrupted(grant):
        enter(grant)
        raise Interrupt

    db.lock(("PAT", 2))
    monkeypatch.setattr(larch.Grant, "__enter__", interrupted)
    for name in (1, 2):
        with pytest.raises(Interrupt), (grant := db.lock(("PAT", name))):
            assert not grant
    db.set(("LATER",), 1)
    assert other.lock(("PAT", 1), timeout=0) and not other.try_lock(("PAT", 2))


def test_a_second_with_of_a_held_grant_gives_nothing_back(larch, db, other):
    with (grant := db.lock(("PAT", 1))):
        with pytest.raises(larch.Invalid), grant:
            pass
        db.set(("LATER",), 1)
        assert not other.try_lock(("PAT", 1))


def test_a_grant_that_an_exception_drops_stays_held_unless_it_was_for_a_with(db, other):
    with pytest.raises(ZeroDivisionError):
        (db.lock(("PAT", 1)), 1 / 0)
    with pytest.raises(TypeError), open(db.lock(("PAT", 2))):
        pass
    db.lock(("PAT", 3))
    with pytest.raises(KeyError), db.lock(("PAT", 3)):
        raise KeyError
    db.set(("LATER",), 1)
    assert not any(other.try_lock(("PAT", name)) for name in (1, 2, 3))


def test_a_lock_that_a_block_takes_is_given_back(db, other):
    def work(place):
        with db.atomic(), db.lock(("PAT", place)), db.atomic():
            pass

    def check(place):
        db.set(("LATER",), 1)
        assert other.lock(("PAT", place), timeout=0), place

    interrupt_everywhere(work, check)


@pytest.mark.parametrize("began_in_block", [False, True])
def test_an_asyncio_lock_is_given_back(in_asyncio, other, began_in_block):
    async def main(db):
        async def work(place):
            async with db.lock(("PAT", place)):
                pass

        async def check(place):
            await db.set(("LATER",), 1)
            assert other.lock(("PAT", place), timeout=0), place

        async with db.atomic() if began_in_block else nullcontext():
            context = copy_context()
        await asyncio.create_task(interrupt_everywhere_in_asyncio(work, check), context=context)

    in_asyncio(main)


def test_an_asyncio_wait_that_was_interrupted_can_be_made_again(larch, in_asyncio):
    """As the withdrawal of a lock call does."""

    async def main(db):
        start = partial(db._apply, (larch._types.SET, ("A",), 1))
        calls = [start()]

        async def work(place):
            await larch._inbox.until_told(calls[-1])

        async def check(place):
            await work(place)
            calls.append(start())

        await interrupt_everywhere_in_asyncio(work, check)

    in_asyncio(main)


def test_a_session_that_was_entered_is_closed(larch, shared, other):
    sessions = []

    def connect():
        sessions.append([larch.connect(shared.agents[0].socket), False])
        sessions[-1][0].lock(("PAT", len(sessions)))

    def work(place):
        with sessions[-1][0]:
            sessions[-1][1] = True

    def check(place):
        if sessions[-1][1]:
            assert other.lock(("PAT", len(sessions)), timeout=30), place
        connect()

    connect()
    interrupt_everywhere(work, check)


def test_a_block_ends_with_a_stack_that_was_dropped(db, other):
    ExitStack().enter_context(db.atomic())
    db.set(("LATER",), 1)
    assert other.get(("LATER",)) == b"1"


def test_a_block_serves_one_with_or_each_call_of_a_function(larch, db):
    @db.atomic()
    def count():
        db.increment(("N",))

    count()
    count()
    scope = db.deferred()
    with scope, pytest.raises(larch.Invalid, match="its own call"), scope:
        pass
    assert db.get(("N",)) == b"2"
