"""What follows `with db.atomic():` and `with db.deferred():`, but for the waiting."""

import inspect
from collections.abc import Callable
from typing import Any, TypeVar

from . import _native
from ._seat import ABANDONED, Level, Scope, Seat
from ._types import CHECK, COMMIT, KEEP_LEVEL, RETRY, Call, Number
from .errors import Conflict, Error, Invalid

T = TypeVar("T")

MOST_TRIES = 100


def run_whole(work: Callable[..., T], /, *args: Any, **options: Any) -> T:
    """Refuses a function whose body would run only after its block had ended."""
    result = work(*args, **options)
    if inspect.iscoroutine(result):
        result.close()
    elif not (inspect.isgenerator(result) or inspect.isasyncgen(result)):
        return result
    raise TypeError("a block of a blocking session can't hold a generator or an `async def`")


class BlockOpener:
    def __init__(self, seat: Seat, handle: _native.Session | None = None) -> None:
        """With a handle, it is a further try of that block."""
        self._seat = seat
        self._handle = handle
        self._level: Level | None = None
        self._came_to_commit = False

    def _prepare(self) -> Level:
        if self._level is not None:
            raise Invalid("each `with` needs its own call of atomic()")
        here = self._seat.here()
        self._handle = here if self._seat.level else self._handle or here.atomic_block()
        return Level(self._seat, self._handle)

    def _open(self, level: Level) -> None:
        """The caller must call nothing after this, or an interrupt there would leave the block open."""
        self._level = level
        try:
            level.open(self)
        except BaseException:
            level.undo() if level.is_innermost() else level.end()
            raise

    def _end(self, error: BaseException | None) -> Level:
        level = self._level
        assert level is not None
        if isinstance(error, GeneratorExit):
            level.abandon()
        level.is_leaving = True
        level.leave_context()
        if error is not None:
            level.refuse_orphans()
        return level

    def _commit(self, level: Level) -> Call[list[Number]]:
        """Frees the session."""
        try:
            if not level.is_innermost():
                raise Invalid(ABANDONED)
            if (refusal := level.refusal) is not None:
                kind = type(refusal) if isinstance(refusal, Invalid) else Invalid
                raise kind(f"a call of the atomic block was refused: {refusal}") from refusal
            assert self._handle is not None
            self._came_to_commit = level.was_kept = True
            call = self._handle.step(KEEP_LEVEL if level.parent else COMMIT)
        except BaseException:
            level.was_kept = False
            level.undo()
            raise
        level.end()
        return call

    def _may_retry(self, error: Exception, tries: int) -> bool:
        """If it didn't come to its commit, then only if `_check` fails."""
        if self._level is None or self._level.parent is not None or tries == MOST_TRIES:
            return False
        if self._came_to_commit:
            return isinstance(error, Conflict)
        return isinstance(error, Invalid) or not isinstance(error, Error)

    def _check(self) -> Call[list[Number]]:
        """Work that raises may have met a state that never was."""
        assert self._handle is not None
        return self._handle.step(CHECK)

    def _retry(self) -> Call[list[Number]]:
        assert self._handle is not None
        return self._handle.step(RETRY)


class DeferredOpener:
    def __init__(self, seat: Seat) -> None:
        self._seat = seat
        self._scope: Scope | None = None

    def _begin(self) -> None:
        if self._scope is not None:
            raise Invalid("each `with` needs its own call of deferred()")
        self._seat.refuse_in_block("deferred()")
        scope = Scope(self._seat)
        self._handle = scope.handle_for(self._seat)
        self._scope = scope
        try:
            scope.open(self)
        except BaseException:
            scope.end()
            raise

    def _end(self, error: BaseException | None) -> _native.Session:
        assert self._scope is not None and self._handle is not None
        self._scope.end()
        return self._handle
