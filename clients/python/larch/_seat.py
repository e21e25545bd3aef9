"""Which native handle a session's call goes to. An open block takes the whole session.

A signal's handler may raise between any two calls here, and the collector may end a block on any thread.
"""

import asyncio
import threading
import weakref
from contextlib import suppress
from contextvars import ContextVar, Token
from typing import Any

from . import _native
from ._types import BEGIN_LEVEL, GIVE_UP, ROLL_BACK, UNDO_LEVEL, Call, Number
from .errors import Invalid

TAKEN = ("another thread or task has an atomic block open on this session: use a session of your own, "
         "or to be part of that block, its handle (`with db.atomic() as block`)")
ABANDONED = ("an atomic block was left unfinished, as by a generator that yielded in it: "
             "its writes were dropped, and its reads were never checked")
ENDED = "the atomic block has ended"
ORPHANED = ("this task was started in an atomic block that failed, so its calls would apply without the "
            "rest: use a session of your own, or start the task outside the block")


def current_task() -> asyncio.Task[Any] | None:
    try:
        return asyncio.current_task()
    except RuntimeError:
        return None


class Owner:
    """The running task, or if there is none the thread."""

    def __init__(self) -> None:
        self._thread = threading.current_thread()
        task = current_task()
        self._task = None if task is None else weakref.ref(task)  # Or a dropped task would keep the session.

    def is_caller(self) -> bool:
        if threading.current_thread() is not self._thread:
            return False
        return self._task is None or (self._task() or self) is current_task()


class Level:
    """One `with db.atomic():`, which may be inside another. The block's handle makes its calls here.

    They go to a native handle of this level's own, which is shut unless the level is innermost. So a thread
    that is slow to make its call can't put it in another level or try.
    """

    def __init__(self, seat: "Seat", parent: "Level | None", block: _native.Session) -> None:
        self.parent = parent
        self.owner: Owner = self.parent.owner if self.parent else Owner()
        self.refusal: Exception | None = None  # Of a write that never reached the library.
        self.sums: list[Number] = []
        self.has_calls = False
        self.is_leaving = False  # Its body is over, but it still has the session.
        self.was_kept = False
        self.wants_check = False  # Of its reads, as it is undone.
        self.check: Call[list[Number]] | None = None
        # Once it has ended these are None, so that a leftover handle doesn't keep the session open.
        self._held: tuple[Seat, _native.Session, _native.Session] | None = seat, block, block.atomic_block()
        self._opener: weakref.ref[object] | None = None
        self._token: Token[tuple[Level, ...]] | None = None
        self._seat_at_end: weakref.ref[Seat] | None = None  # Once only what it started still has it.
        self.failed_on: weakref.ref[Seat] | None = None

    def _unless_ended(self) -> "tuple[Seat, _native.Session, _native.Session]":
        held = self._held
        if held is None:
            raise Invalid(ENDED)
        return held

    @property
    def seat(self) -> "Seat":
        return self._unless_ended()[0]

    @property
    def block(self) -> _native.Session:
        """The handle that all the levels and tries share."""
        return self._unless_ended()[1]

    def shut(self, is_shut: bool = True) -> None:
        if held := self._held:
            held[2].shut(is_shut)

    def current(self) -> "Level":
        """The innermost level, since that is where the library puts a call."""
        innermost = self.seat.level
        if self.is_leaving or innermost is None:
            raise Invalid(ENDED)
        if innermost is not self and not self.owner.is_caller():
            raise Invalid("a block is open inside this one, so use the inner one's handle")
        return innermost

    def here(self) -> _native.Session:
        innermost = self.current()
        innermost.has_calls = True
        return innermost._unless_ended()[2]

    def fail(self, error: Exception) -> None:
        """So that its other writes never apply without this one."""
        if self._held is not None:
            self.refusal = self.refusal or error

    def uses(self, handle: _native.Session | None) -> bool:
        held = self._held
        return held is not None and held[1] is handle

    def is_innermost(self) -> bool:
        held = self._held
        return held is not None and held[0].level is self

    def stands(self) -> bool:
        """Whether its writes are part of an open block."""
        return self._held is not None or (self.was_kept and self.parent is not None and self.parent.stands())

    def open(self, opener: object) -> None:
        """It is abandoned if `opener` is dropped, as with an `ExitStack` that is never closed."""
        self._opener = weakref.ref(opener, lambda _: self.abandon())
        handle = None if self.parent is None else self.parent.here()
        self.seat.admit(self)
        if handle is not None:
            handle.shut(True)
            handle.step(BEGIN_LEVEL)
        around = [level for level in _started_in.get() if level._held or level.failed_on]
        self._token = _started_in.set((*around, self))

    def leave_context(self) -> None:
        """Never from a finalizer, where a change of the context can crash Python 3.11."""
        token, self._token = self._token, None
        if token is not None and (held := self._held):
            others = tuple(level for level in _started_in.get() if level is not self)
            with suppress(ValueError):  # It was opened in another context.
                _started_in.reset(token)
                _started_in.set(others)  # The blocks of two sessions may end in any order.
                self._seat_at_end = weakref.ref(held[0])

    def refuse_orphans(self) -> None:
        """It has failed, so what it started must not go on to apply its part."""
        self.was_kept = False
        if self._seat_at_end is not None and (seat := self._seat_at_end()):
            self.failed_on = self._seat_at_end
            seat.has_failed = True

    def end(self) -> None:
        """Frees the session, and ends any level inside this one. It may be repeated."""
        if held := self._held:
            seat = held[0]
            inner = seat.level
            while inner is not None and inner is not self:
                inner = inner.parent
            while inner is self and (innermost := seat.level) is not self and innermost is not None:
                innermost.abandon()
            held[2].shut(True)
            if inner is self:
                if self.parent is not None:
                    self.parent.shut(self.parent.is_leaving)
                seat.level = self.parent
        self._held = self._opener = self._token = self.refusal = None

    def undo(self) -> None:
        """An interrupt may make it miss or repeat a level's end, and then the library refuses to commit."""
        if held := self._held:
            held[2].shut(True)
            if self.wants_check:
                self.check = held[1].step(GIVE_UP)
            else:
                held[1].step(UNDO_LEVEL if self.parent else ROLL_BACK)
        self.end()

    def abandon(self) -> None:
        if (held := self._held) and self.has_calls and not self.is_leaving:
            held[0].has_abandoned = held[0].must_tell = True
            if self.parent is not None:
                self.parent.fail(Invalid(ABANDONED))
        self.undo()


class Scope:
    """One `with db.deferred():`. Tasks and `asyncio.to_thread` copy the context that holds it."""

    def __init__(self, seat: "Seat") -> None:
        self._held: tuple[Seat, _native.Session] | None = seat, seat.handle.deferring()
        self._thread = threading.get_ident()
        self._opener: weakref.ref[object] | None = None

    def handle_for(self, seat: "Seat") -> _native.Session | None:
        held = self._held
        return held[1] if held and held[0] is seat and self._thread == threading.get_ident() else None

    def open(self, opener: object) -> None:
        self._opener = weakref.ref(opener, lambda _: self.end())
        _scopes.set((self, *[scope for scope in _scopes.get() if scope._held]))
        if held := self._held:
            held[0].scopes.add(self)

    def end(self) -> None:
        """It stays in the context: setting a context variable from a finalizer can crash Python 3.11."""
        if held := self._held:
            held[0].scopes.discard(self)
        self._held = self._opener = None


_scopes: ContextVar[tuple[Scope, ...]] = ContextVar("larch_scopes", default=())  # Innermost first.
_started_in: ContextVar[tuple[Level, ...]] = ContextVar("larch_started_in", default=())


class Seat:
    """The session makes its calls here."""

    def __init__(self, handle: _native.Session) -> None:
        self.handle = handle
        self.level: Level | None = None  # The innermost.
        self.scopes: set[Scope] = set()
        self.has_abandoned = False
        self.must_tell = False  # The next call, of that.
        self.has_failed = False  # Whether any of its blocks has.
        self._admitting = threading.RLock()

    @property
    def seat(self) -> "Seat":
        return self

    def current(self) -> Level | None:
        """The caller's block. Raises if the session has something to tell it first, or is another's."""
        if self.must_tell:
            self.must_tell = False
            raise Invalid(ABANDONED)
        for started_in in _started_in.get() if self.has_failed else ():
            if started_in.failed_on is not None and started_in.failed_on() is self:
                raise Invalid(ORPHANED)
        while (level := self.level) is not None:
            if not level.owner.is_caller():
                raise Invalid(TAKEN)
            if not level.is_leaving:
                return level
            level.undo()  # An interrupt has cut its end short.
        return None

    def here(self) -> _native.Session:
        if self.level is None and not (self.scopes or self.must_tell or self.has_failed):
            return self.handle
        level = self.current()
        return self.outside_blocks() if level is None else level.here()

    def outside_blocks(self) -> _native.Session:
        for scope in _scopes.get() if self.scopes else ():
            if handle := scope.handle_for(self):
                return handle
        return self.handle

    def fail(self, error: Exception) -> None:
        """Even another thread's write, since that may have been meant for the block."""
        level = self.level
        while level is not None:
            level.fail(error)
            level = None if level.owner.is_caller() else level.parent

    def admit(self, level: Level) -> None:
        with self._admitting:
            if self.level is not level.parent or not level.owner.is_caller():
                raise Invalid(TAKEN)
            self.level = level

    def refuse_in_block(self, call: str) -> None:
        if self.current() is not None:
            raise Invalid(f"{call} can't vouch for the writes of an atomic block: put the block inside it")

    def close(self) -> Call[None]:
        call = self.handle.close()
        # Only now, or it would be taken for a refusal of the last grant, and pass on that one's warning.
        self.handle.cancel_lock()
        return call

    def has_unfinished_block(self) -> bool:
        level = self.level
        return level is not None and (level.parent is not None or (level.has_calls and not level.is_leaving))

    def has_dropped_block(self) -> bool:
        """For a session that has closed. It says so only once."""
        has_dropped = self.has_abandoned or self.has_unfinished_block()
        while (level := self.level) is not None:
            level.end()
        self.has_abandoned = self.must_tell = False
        return has_dropped

    def for_giving_back(self, block: _native.Session | None) -> _native.Session:
        """The end of a lock's `with` can't be refused, so writes that would apply after it must be."""
        level = self.level
        while level is not None and not level.uses(block):
            level.fail(Invalid("a lock's `with` ended inside the block: put the block inside that `with`"))
            level = level.parent
        return block or self.outside_blocks()


Route = Seat | Level
