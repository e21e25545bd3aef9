"""The blocking calls, which a session and a block's handle both have."""

from collections.abc import Iterable, Iterator
from functools import partial
from typing import Any

from ._base import BaseCalls, walk_flags
from ._grant import Grant, LockRequest, hands_over, names_of
from ._holders import current_holder
from ._seat import current_task
from ._types import INCREMENT, KILL, SET, SET_EXTRACT, SET_PIECE, ZKILL
from ._types import Names, Number, Ref, Subscript, Value
from ._walks import Walk
from .errors import LockTimeout


class Calls(BaseCalls):
    def get(self, ref: Ref) -> bytes | None:
        """The node's value, or None."""
        return self._route.here().get(ref).result()

    def get_many(self, refs: Iterable[Ref]) -> list[bytes | None]:
        """The value of each node, in one round trip."""
        return [call.result() for call in [self._route.here().get(ref) for ref in refs]]

    def data(self, ref: Ref) -> int:
        """1 if the node has a value, plus 10 if it has descendants."""
        return self._route.here().data(ref).result()

    def order(self, ref: Ref, reverse: bool = False) -> Subscript | None:
        """The next sibling's subscript, or None. A last subscript of "" starts at either end."""
        return self._route.here().order(ref, reverse).result()

    def query(self, ref: Ref, reverse: bool = False) -> tuple[Subscript, ...] | None:
        """The next reference with a value in the same global, or None."""
        return self._route.here().query(ref, reverse).result()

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
        return Walk.open(self._route, (ref, after, walk_flags(children, reverse, values)))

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
        total: Number = self._apply((INCREMENT, ref, by)).result()
        return total

    def add(self, ref: Ref, by: Value = 1) -> None:
        """An increment with no sum. In a block it reads nothing, so it meets no conflict."""
        self._add(ref, by).result()

    def kill(self, ref: Ref) -> None:
        """Remove the node's value and all its descendants."""
        self._apply((KILL, ref)).result()

    def zkill(self, ref: Ref) -> None:
        """Remove only the node's value."""
        self._apply((ZKILL, ref)).result()

    def merge(self, dst: Ref, src: Ref) -> None:
        """Copy a subtree over another, atomically."""
        self._merge(dst, src).result()

    @hands_over
    def lock(self, ref: Names, timeout: float | None = None, *, shared: bool = False) -> Grant:
        """Lock a subtree, or a list of them all at once. Raises LockTimeout if `timeout` seconds pass first.

        `with db.lock(...):` holds it for its body.
        """
        request = LockRequest(self._route, ref, shared, timeout)
        try:
            request.start(may_wait=current_task() is None, blocks=True)
            return request.grant(request.give_back, partial(_lock_again, request))
        except BaseException as error:
            _withdraw(request, error)
            raise

    def try_lock(self, ref: Names, timeout: float | None = 0, *, shared: bool = False) -> bool:
        """As `lock`, but it returns whether the lock was granted in time. If so, call `unlock` later."""
        request = LockRequest(self._route, ref, shared, timeout)
        try:
            request.start(may_wait=current_task() is None, blocks=True)
            return request.is_granted()
        except BaseException as error:
            _withdraw(request, error)
            raise

    def unlock(self, ref: Names, *, shared: bool = False) -> None:
        """Undo one lock of exactly this name, or of each in a list."""
        self._route.here().unlock(names_of(ref), shared, (current_holder(), True, False)).result()

    def unlock_all(self) -> None:
        """Free the caller's locks, or if it has none, the other threads' that no `with` holds."""
        self._route.here().unlock_all((current_holder(), True, False)).result()


def _lock_again(lost: LockRequest) -> Grant:
    request = lost.for_scope()
    try:
        request.start(may_wait=current_task() is None, blocks=True)
        return request.grant()
    except BaseException as error:
        _withdraw(request, error)
        raise


def _withdraw(request: LockRequest, error: BaseException) -> None:
    """After Ctrl-C, for one, the lock must not be granted unseen."""
    if not request.calls or isinstance(error, LockTimeout):
        return
    request.seat.handle.cancel(request.calls[0])
    try:
        request.undo()
    except BaseException:  # Interrupted again with the outcome unknown, so the lease must settle it.
        request.seat.handle.abandon()
        raise
