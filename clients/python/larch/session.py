"""The blocking session."""

import sys
from collections.abc import Iterable, Iterator
from contextlib import AbstractContextManager, ContextDecorator, suppress
from functools import partial
from types import FrameType
from typing import Any, Literal, Self, overload

from . import _native
from ._atomic import Atomic, BlockOpener
from ._base import DEFAULT_TIMEOUT, BaseSession, Names, Socket, as_ref, as_sum, walk_flags
from ._grant import Grant, is_subject_of_with, timed_out
from ._scopes import DeferredOpener
from ._types import INCREMENT, KILL, SET, SET_EXTRACT, SET_PIECE, ZKILL
from ._types import Call, Number, Ref, Subscript, Tree, Value
from ._walks import Waiting, open_walk
from .errors import Expired, LockTimeout
from .node import Node


def connect(socket: Socket = None, *, timeout: float | None = DEFAULT_TIMEOUT) -> "Session":
    """Open a session through the agent at `socket`, or at $LARCH_AGENT.

    A request that has had no answer for `timeout` seconds, beyond a lock's own wait, raises Unavailable or
    OutcomeUnknown. None waits for ever.
    """
    session = Session(socket, timeout)
    session._handle.ping().result()
    return session


class AtomicContext(BlockOpener, _native.Ending, ContextDecorator, AbstractContextManager[Atomic]):
    def __enter__(self) -> Atomic:
        return self._begin()

    def _finish(self, handle: _native.Session, error: BaseException | None) -> None:
        if error is None:
            with self._committing(handle) as commit:
                self._atomic.sums = commit.result()
        else:
            self._explain(error)


class DeferredContext(DeferredOpener, _native.Ending, ContextDecorator, AbstractContextManager[None]):
    def __enter__(self) -> None:
        self._begin()

    def _finish(self, handle: _native.Session, error: BaseException | None) -> None:
        if not isinstance(error, KeyboardInterrupt):  # That must not wait for a cluster that is away.
            handle.barrier().result()


class Session(BaseSession, _native.Ending):
    """An ordered, exactly-once session. Threads may share one, and then they share its locks."""

    def __init__(self, socket: Socket, timeout: float | None) -> None:
        super().__init__(socket, timeout)
        self._waiting: Waiting = set()

    def get(self, ref: Ref) -> bytes | None:
        """The node's value, or None."""
        return self._get(ref).result()

    def get_many(self, refs: Iterable[Ref]) -> list[bytes | None]:
        """The value of each node, in one round trip."""
        return [call.result() for call in [self._get(ref) for ref in refs]]

    def data(self, ref: Ref) -> int:
        """1 if the node has a value, plus 10 if it has descendants."""
        return self._here().data(ref).result()

    def order(self, ref: Ref, reverse: bool = False) -> Subscript | None:
        """The next sibling's subscript, or None. A last subscript of "" starts at either end."""
        return self._here().order(ref, reverse).result()

    def query(self, ref: Ref, reverse: bool = False) -> tuple[Subscript, ...] | None:
        """The next reference with a value in the same global, or None."""
        return self._here().query(ref, reverse).result()

    def walk(
        self,
        ref: Ref = (),
        *,
        children: bool = False,
        reverse: bool = False,
        values: bool = True,
        after: Ref = ()
    ) -> Iterator[tuple[tuple[Subscript, ...], Any]]:
        """(reference, value) for each node with a value, or for each child, as they were at one instant."""
        return open_walk(self, self._waiting, (ref, after, walk_flags(children, reverse, values)))

    def set(self, ref: Ref, value: Value) -> None:
        self._apply((SET, ref, value)).result()

    def set_piece(
        self, ref: Ref, value: Value, delimiter: Value, first: int, last: int | None = None
    ) -> None:
        """Replace delimited pieces of the node's value, counted from 1."""
        self._apply((SET_PIECE, ref, value, delimiter, first, first if last is None else last)).result()

    def set_extract(self, ref: Ref, value: Value, first: int, last: int | None = None) -> None:
        """Replace bytes of the node's value, counted from 1."""
        self._apply((SET_EXTRACT, ref, value, b"", first, first if last is None else last)).result()

    def increment(self, ref: Ref, by: Value = 1) -> Number:
        """Add to the node and return the sum."""
        total: Number = as_sum(self._apply((INCREMENT, ref, by)).result())
        return total

    def kill(self, ref: Ref) -> None:
        """Remove the node's value and all its descendants."""
        self._apply((KILL, ref)).result()

    def zkill(self, ref: Ref) -> None:
        """Remove only the node's value."""
        self._apply((ZKILL, ref)).result()

    def merge(self, dst: Ref, src: Ref) -> None:
        """Copy a subtree over another, atomically."""
        self._merge(dst, src).result()

    def atomic(self) -> AtomicContext:
        """Apply the block's writes together at its end, unless anything that it read has changed by then."""
        return AtomicContext(self)

    def deferred(self, passing_reads: Iterable[str] = ()) -> DeferredContext:
        """Let the block's sets, kills and unlocks return at once. They are acknowledged when it ends.

        Its reads wait for them. `passing_reads` is ignored.
        """
        return DeferredContext(self)

    def barrier(self) -> None:
        """Wait until every write deferred so far is on two disks."""
        self._barrier().result()

    @overload
    def lock(self, ref: Names, timeout: None = None, *, shared: bool = False) -> Grant:
        ...

    @overload
    def lock(self, ref: Names, timeout: float | None, *, shared: bool = False) -> Grant | Literal[False]:
        ...

    def lock(
        self, ref: Names, timeout: float | None = None, *, shared: bool = False
    ) -> Grant | Literal[False]:
        """Lock a subtree, or a list of them all at once. False if `timeout` seconds pass first.

        `with db.lock(...):` holds it for the block, and raises LockTimeout in place of False.
        """
        return self._lock(ref, timeout, shared, sys._getframe(1))

    def _lock(
        self, ref: Names, timeout: float | None, shared: bool, caller: FrameType
    ) -> Grant | Literal[False]:
        place = caller.f_code, caller.f_lasti
        names: Names = list(ref) if isinstance(ref, list) else ref
        calls: list[Call[tuple[int, bool]]] = []
        try:
            self._lock_into(calls, ref, timeout, shared)
            grant = Grant(*calls[0].result(), partial(self._give_back_into, names, shared))
            vars(grant)["_asked_at"] = place  # Last, or both it and the code below might give the lock back.
            return grant
        except LockTimeout:
            if is_subject_of_with(*place):
                raise timed_out(timeout) from None
            return False
        except BaseException:  # Such as Ctrl-C, after which the lock must not be granted unseen.
            for call in calls:
                self._withdraw(call, ref, shared)
            raise

    def _withdraw(self, call: Call[tuple[int, bool]], ref: Names, shared: bool) -> None:
        self._handle.cancel(call)
        try:
            self._undo_lock(call, ref, shared)
        except BaseException:  # Interrupted again with the outcome unknown, so the lease must settle it.
            self._handle.abandon()
            raise

    def unlock(self, ref: Names, *, shared: bool = False) -> None:
        """Undo one lock of exactly this name, or of each in a list."""
        self._unlock(ref, shared).result()

    def unlock_all(self) -> None:
        self._here().unlock_all().result()

    def close(self) -> None:
        """Free every lock and end the session."""
        self._finish(self._end(), None)

    def __enter__(self) -> Self:
        return self

    def _finish(self, close: Call[None], error: BaseException | None) -> None:
        with suppress(Expired):
            close.result()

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
