"""What a lock call returns, so that `with` can follow it."""

import itertools
import threading
from collections.abc import Callable
from dataclasses import InitVar, dataclass
from functools import partial, update_wrapper
from types import MethodType
from typing import Any, TypeVar, cast

from . import _native
from ._holders import current_holder
from ._seat import Route
from ._types import Call, Names, milliseconds
from .errors import Error, LockTimeout

GiveBack = Callable[[list[Call[None]]], None]  # Makes the call, and puts it in the list.
Method = TypeVar("Method", bound=Callable[..., object])


class LockRequest:
    """A signal's handler can raise between a call and the store of its result, but not in `map`."""

    def __init__(self, route: Route, names: Names, shared: bool, timeout: float | None) -> None:
        self.calls: list[Call[tuple[int, bool]]] = []  # Its one, once that is made.
        self.route = route
        self._names = names_of(names)
        self._shared = shared
        self._timeout = timeout
        self.holder = current_holder()
        self.is_scope = False  # Whether that is known from the start.

    def start(self, may_wait: bool, blocks: bool = False) -> None:
        """`may_wait` is for another thread or task of this session."""
        self.seat = self.route.seat
        level = self.route.current()
        self._block = None if level is None else level.block
        lock = (self.seat.outside_blocks() if level is None else level.here()).lock
        holder = self.holder, may_wait, self.is_scope, blocks
        arguments = self._names, self._shared, milliseconds(self._timeout), holder
        self.calls.extend(itertools.starmap(lock, [arguments]))

    def grant(self, on_exit: GiveBack | None = None, again: Callable[[], "Grant"] | None = None) -> "Grant":
        on_enter = None
        if on_exit is not None and self._block is None:  # A block has the session to itself.
            holder = self.holder, False, True
            on_enter = partial(self.seat.handle.bind_to_scope, self._names, self._shared, holder)
        try:
            return Grant(*self.calls[0].result(), on_exit, on_enter, again)
        except LockTimeout:
            raise LockTimeout(f"the lock was not granted within {self._timeout} s") from None

    def for_scope(self) -> "LockRequest":
        request = LockRequest(self.route, list(self._names), self._shared, self._timeout)
        request.holder, request.is_scope = self.holder, True
        return request

    def is_granted(self) -> bool:
        try:
            _, after_expiry = self.calls[0].result()
        except LockTimeout:
            return False
        if after_expiry:  # A boolean can't tell of that. Cancelling a grant only hands its warning on.
            self.seat.handle.cancel(self.calls[0])
        return True

    def give_back(self, calls: list[Call[None]], is_scope: bool = True) -> None:
        give_back = self.seat.for_giving_back(self._block).give_back
        holder = self.holder, False, is_scope
        calls.extend(map(give_back, [self._names], [self._shared], self.calls, [holder]))

    def undo(self) -> None:
        """Give back a lock that was granted before its cancellation reached it."""
        try:
            self.calls[0].result()
        except Error:
            return
        self.give_back([], self.is_scope)


def names_of(names: Names) -> tuple[Any, ...]:
    return tuple(names) if isinstance(names, list) else (names,)


@dataclass(frozen=True)
class Grant(_native.Held):
    """A lock that was granted. `with` unlocks it at the end of the block."""

    fence: int  # Rises with each grant.
    after_expiry: bool  # The last holder's session expired, so its work may be half done.
    on_exit: InitVar[GiveBack | None] = None
    on_enter: InitVar[Callable[[], bool] | None] = None
    again: InitVar["Callable[[], Grant] | None"] = None
    _entered = False
    _left = False

    class _Watch(_native.Watch):
        """What `__exit__` is bound to. It has no `__init__`, in which a signal's handler could raise."""

        grant: "Grant"

        def _on_dropped_by_exception(self) -> None:
            """From Python 3.14 a signal's handler can raise between `__enter__` and the body."""
            if self.grant._entered and not self.grant._left:
                vars(self.grant)["_left"] = True
                vars(self.grant)["_unlock"]([])

    def __post_init__(
        self,
        on_exit: GiveBack | None,
        on_enter: Callable[[], bool] | None,
        again: "Callable[[], Grant] | None",
    ) -> None:
        vars(self)["_unlock"] = on_exit  # Not a field, so that a grant compares and converts as its numbers.
        vars(self).update(_bind=on_enter, _again=again)
        vars(self)["_is_of_main_thread"] = threading.get_ident() == threading.main_thread().ident

    def _on_dropped_by_exception(self) -> None:
        if not self._entered:
            vars(self)["_unlock"]([])

    def _lock_again(self) -> None:
        """Another thread's unlock has taken it for a lock that was handed on, before the `with` began."""
        own = vars(self)
        own["_left"] = True
        own["_unlock"]([])
        new = own["_again"]()
        own.update(fence=new.fence, after_expiry=self.after_expiry or new.after_expiry, _left=False)

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy, or a pickle for another process, is only the numbers."""
        return Grant, (self.fence, self.after_expiry)


class _HandOver(_native.HandOver):
    def __get__(self, instance: object, owner: type | None = None) -> object:
        return self if instance is None else MethodType(self, instance)


def hands_over(lock: Method) -> Method:
    """Give its grant back if a signal's handler raises before the caller has that."""
    return cast(Method, update_wrapper(_HandOver(), lock))
