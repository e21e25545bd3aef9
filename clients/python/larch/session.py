"""The blocking session."""

import sys
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from typing import Any, Literal, Self, overload

from ._atomic import Atomic, gathering
from ._base import DEFAULT_TIMEOUT, BaseSession, Names, Socket, as_ref, as_sum, walk_flags
from ._grant import Grant, is_subject_of_with, timed_out
from ._scopes import Scope, using
from ._types import INCREMENT, KILL, SET, SET_EXTRACT, SET_PIECE, ZKILL
from ._types import Call, Number, Ref, Subscript, Tree, Value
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


class Session(BaseSession):
    """An ordered, exactly-once session. Threads may share one, and then they share its locks."""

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
        walk = self._here().walk(ref, after, walk_flags(children, reverse, values))
        more = True
        while more:
            nodes, more = walk.next_page().result()
            yield from nodes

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

    @contextmanager
    def atomic(self) -> Iterator[Atomic]:
        """Apply the block's writes together at its end, unless anything that it read has changed by then."""
        with gathering(self._key, self._handle) as (block, handle):
            yield block
        block.sums = handle.commit().result()

    @contextmanager
    def deferred(self, passing_reads: Iterable[str] = ()) -> Iterator[None]:
        """Let the block's sets, kills and unlocks return at once. They are acknowledged when it ends.

        Its reads wait for them. `passing_reads` is ignored.
        """
        handle = self._handle.deferring()
        try:
            with using(Scope("deferred", self._key, handle)):
                yield
        except KeyboardInterrupt:  # It must not wait for a cluster that is away.
            raise
        except BaseException:
            handle.barrier().result()
            raise
        handle.barrier().result()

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
        names: Names = list(ref) if isinstance(ref, list) else ref
        calls: list[Call[tuple[int, bool]]] = []
        try:
            self._lock_into(calls, ref, timeout, shared)
            return Grant(*calls[0].result(), partial(self._give_back_into, names, shared))
        except LockTimeout:
            if is_subject_of_with(sys._getframe(1)):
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
        with suppress(Expired):
            self._close().result()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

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
