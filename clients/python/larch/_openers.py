"""What follows `with db.atomic():` and `with db.deferred():`, but for the waiting."""

import inspect
import signal
import traceback
from collections.abc import Callable
from types import FrameType
from typing import Any, TypeVar

from . import _native
from ._seat import ABANDONED, Level, Scope, Seat
from ._types import COMMIT, KEEP_LEVEL, RETRY, Call, Number
from .errors import Conflict, Error, Expired, Invalid, OutcomeUnknown, Unavailable

T = TypeVar("T")

MOST_TRIES = 100
_OUTAGES = Unavailable, OutcomeUnknown, Expired  # These are true whatever was read.
_LEVEL_OF_LOST_TRY = "only the outermost transaction can try again after a conflict"  # The library's words.


def run_whole(work: Callable[..., T], /, *args: Any, **options: Any) -> T:
    """Refuses a function whose body would run only after its block had ended."""
    result = work(*args, **options)
    if inspect.iscoroutine(result):
        result.close()
    elif not (inspect.isgenerator(result) or inspect.isasyncgen(result)):
        return result
    raise TypeError("a block of a blocking session can't hold a generator or an `async def`")


def _is_from_signal(error: BaseException) -> bool:
    """A handler is known by its code, or by the interrupted frame among its arguments."""
    handlers = [getattr(signal.getsignal(number), "__code__", None) for number in signal.valid_signals()]
    for frame, _ in traceback.walk_tb(error.__traceback__):
        names, rest, _keywords, values = inspect.getargvalues(frame)
        more = values.get(rest or "")  # The function may have bound anything to that name.
        arguments = [*map(values.get, names), *(more if type(more) is tuple else ())]
        # Not isinstance, which would run the code of a lazy proxy.
        if frame.f_code in handlers or any(type(argument) is FrameType for argument in arguments):
            return True
    return False


def _may_come_from_reads(error: BaseException | None) -> bool:
    if isinstance(error, SystemExit):
        return not _is_from_signal(error)
    return error is None or (isinstance(error, Exception) and type(error) not in _OUTAGES)


class BlockOpener:
    def __init__(self, seat: Seat, handle: _native.Session | None = None, *, is_try: bool = False) -> None:
        """With a handle, it is a further try of that block."""
        self._seat = seat
        self._handle = handle
        self._is_try = is_try  # Of `transact`.
        self._level: Level | None = None
        self._came_to_commit = False

    def _prepare(self) -> Level:
        if self._level is not None:
            raise Invalid("each `with` needs its own call of atomic()")
        seat = self._seat
        parent = seat.current()  # Only one look, since other threads' blocks come and go.
        self._handle = parent.block if parent else self._handle or seat.outside_blocks().atomic_block()
        return Level(seat, parent, self._handle)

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
        level.shut()
        level.wants_check = self._is_try and level.parent is None and _may_come_from_reads(error)
        level.leave_context()
        if error is not None:
            level.refuse_orphans()
        return level

    @staticmethod
    def _raise_if_lost(level: Level, error: BaseException | None) -> None:
        """What was no Conflict to the inner levels, lest they try again, is one to the outermost."""
        if level.parent is None and isinstance(error, Invalid) and error.args == (_LEVEL_OF_LOST_TRY,):
            raise Conflict("what the transaction read has changed") from error

    def _commit(self, level: Level) -> Call[list[Number]]:
        """Frees the session."""
        try:
            if not level.is_innermost():
                raise Invalid(ABANDONED)
            if (refusal := level.refusal) is not None:
                kind = type(refusal) if isinstance(refusal, Invalid) else Invalid
                raise kind(f"a call of the atomic block was refused: {refusal}") from refusal
            assert self._handle is not None
            level.was_kept = True
            self._came_to_commit = level.parent is None
            call = self._handle.step(KEEP_LEVEL if level.parent else COMMIT)
        except BaseException:
            level.was_kept = False
            level.undo()
            raise
        level.end()
        return call

    @property
    def _check(self) -> Call[list[Number]] | None:
        """Work that raises may have met a state that never was."""
        return None if self._level is None else self._level.check

    def _has_lost(self, error: BaseException, tries: int) -> bool:
        """Whether to try again. It waits for the check, and raises that one's failure in place of `error`."""
        if self._check is None:
            return self._came_to_commit and isinstance(error, Conflict) and tries < MOST_TRIES
        try:
            self._check.result()
        except Error as failure:
            if isinstance(failure, Conflict) and tries < MOST_TRIES:
                return True
            raise failure from error
        return False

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
