"""The blocking session."""

import functools
import itertools
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, suppress
from typing import Any, ParamSpec, Self, TypeVar

from . import _native
from ._base import DEFAULT_TIMEOUT, BaseAtomic, BaseSession, Socket, as_ref
from ._calls import Calls
from ._openers import BlockOpener, DeferredOpener, run_whole
from ._seat import Level
from ._types import Call, Ref, Tree, Value
from .errors import Expired
from .node import Node

T = TypeVar("T")
P = ParamSpec("P")


def connect(socket: Socket = None, *, timeout: float | None = DEFAULT_TIMEOUT) -> "Session":
    """Open a session through the agent at `socket`, or at $LARCH_AGENT.

    A request that has had no answer for `timeout` seconds, beyond a lock's own wait, raises Unavailable or
    OutcomeUnknown. None waits for ever.
    """
    session = Session(socket, timeout)
    session._handle.ping().result()
    return session


class _Root(Calls):
    def __getitem__(self, parts: Value | Ref) -> Node:
        return Node(self, as_ref(parts))

    def __setitem__(self, parts: Value | Ref, content: Value | Tree) -> None:
        Node(self, ())[parts] = content

    def __delitem__(self, parts: Value | Ref) -> None:
        self.kill(as_ref(parts))

    def __contains__(self, parts: Value | Ref) -> bool:
        return self.data(as_ref(parts)) != 0

    def __iter__(self) -> Iterator[Node]:
        """Each global."""
        return iter(Node(self, ()))


class Atomic(_Root, BaseAtomic):
    """An open block's handle. Its calls and nodes are in the block, whichever thread or task uses them."""


def _inside(opener: Callable[[], AbstractContextManager[Any]], function: Callable[P, T]) -> Callable[P, T]:
    @functools.wraps(function)
    def run(*args: P.args, **options: P.kwargs) -> T:
        with opener():
            return run_whole(function, *args, **options)

    return run


class AtomicContext(BlockOpener, _native.Ending, AbstractContextManager[Atomic]):
    def __enter__(self) -> Atomic:
        level = self._prepare()
        block = Atomic(level)
        self._open(level)
        return block

    def _end(self, error: BaseException | None) -> Level:
        level = super()._end(error)
        if error is not None:  # Also after a commit that failed.
            level.undo()
        return level

    def _finish(self, level: Level, error: BaseException | None) -> None:
        self._raise_if_lost(level, error)
        if error is None:
            level.sums = self._commit(level).result()

    def __call__(self, function: Callable[P, T]) -> Callable[P, T]:
        return _inside(functools.partial(AtomicContext, self._seat), function)


class DeferredContext(DeferredOpener, _native.Ending, AbstractContextManager[None]):
    def __enter__(self) -> None:
        self._begin()

    def _finish(self, handle: _native.Session, error: BaseException | None) -> None:
        if not isinstance(error, KeyboardInterrupt):  # That must not wait for a cluster that is away.
            handle.barrier().result()

    def __call__(self, function: Callable[P, T]) -> Callable[P, T]:
        return _inside(functools.partial(DeferredContext, self._seat), function)


class Session(_Root, BaseSession, _native.Ending):
    """An ordered, exactly-once session. Threads may share one, and its locks keep them apart too."""

    def atomic(self) -> AtomicContext:
        """Apply the block's writes together at its end, unless anything that it read has changed by then.

        Meanwhile the session belongs to this thread or task. Inside another block, it is a level of that one.
        """
        return AtomicContext(self._seat)

    def transact(self, work: Callable[[Atomic], T]) -> T:
        """Run `work` in a block, and after a conflict again, once it has its turn. Returns its result."""
        context = AtomicContext(self._seat, is_try=True)
        for tries in itertools.count(1):
            try:
                with context as block:
                    result = run_whole(work, block)
                break
            except (Exception, SystemExit) as error:
                if not context._has_lost(error, tries):
                    raise
            context._retry().result()
            context = AtomicContext(self._seat, context._handle, is_try=True)
        return result

    def deferred(self) -> DeferredContext:
        """Let the scope's sets, kills and unlocks return at once. They are acknowledged when it ends."""
        return DeferredContext(self._seat)

    def barrier(self) -> None:
        """Wait until every write deferred so far is on two disks."""
        self._barrier().result()

    def close(self) -> None:
        """Free every lock and end the session."""
        self._finish(self._end(None), None)

    def __enter__(self) -> Self:
        return self

    def _finish(self, close: Call[None], error: BaseException | None) -> None:
        with suppress(Expired):
            close.result()
        self._tell_of_dropped_block(error)
