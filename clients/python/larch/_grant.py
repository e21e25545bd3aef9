"""What a lock call returns, so that `with` can follow it."""

import threading
from collections.abc import Callable
from dataclasses import InitVar, dataclass
from functools import update_wrapper
from types import MethodType
from typing import Any, Literal, NoReturn, TypeVar, cast

from . import _native
from ._askers import Asker
from ._seat import Route, Seat
from ._types import Call, Names, milliseconds
from .errors import Error, LockTimeout

GiveBack = Callable[[list[Call[None]]], None]  # Makes the call, and puts it in the list.
Method = TypeVar("Method", bound=Callable[..., object])


class LockRequest:
    """A signal's handler can raise between a call and the store of its result, but not in `map`."""

    def __init__(self, route: Route, names: Names, shared: bool) -> None:
        self.calls: list[Call[tuple[int, bool]]] = []  # Its one, once that is made.
        self.route = route
        self._names = names_of(names)
        self._shared = shared

    def start(self, timeout: float | None) -> None:
        self.seat = self.route.seat
        level = self.route.current()
        self._block = None if level is None else level.block
        lock = (self.seat.outside_blocks() if level is None else level.for_locking()).lock
        self.calls.extend(map(lock, [self._names], [self._shared], [milliseconds(timeout)]))

    def give_back(self, calls: list[Call[None]]) -> None:
        give_back = self.seat.for_giving_back(self._block).give_back
        calls.extend(map(give_back, [self._names], [self._shared], self.calls))

    def undo(self) -> None:
        """Give back a lock that was granted before its cancellation reached it."""
        try:
            self.calls[0].result()
        except Error:
            return
        self.give_back([])


def names_of(names: Names) -> tuple[Any, ...]:
    return tuple(names) if isinstance(names, list) else (names,)


@dataclass(frozen=True)
class Grant(_native.Held):
    """A lock that was granted. `with` unlocks it at the end of the block."""

    fence: int  # Rises with each grant.
    after_expiry: bool  # The last holder's session expired, so its work may be half done.
    on_exit: InitVar[GiveBack | None] = None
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

    def __post_init__(self, on_exit: GiveBack | None) -> None:
        vars(self)["_unlock"] = on_exit  # Not a field, so that a grant compares and converts as its numbers.
        vars(self)["_is_of_main_thread"] = threading.get_ident() == threading.main_thread().ident

    def _on_dropped_by_exception(self) -> None:
        if not self._entered:
            vars(self)["_unlock"]([])

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy, or a pickle for another process, is only the numbers."""
        return Grant, (self.fence, self.after_expiry)


class NoGrant:
    """What a lock call returns if its time runs out. It is false, and `with` raises LockTimeout.

    `is False` would take it for a grant, so until it is tested its caller's next read or write raises.
    """

    _is_of_main_thread = False

    def __init__(self, seat: Seat, timeout: float | None, asker: Asker | None = None) -> None:
        self._timeout = timeout
        self._was_tested = False
        self._untested = seat.untested
        self._mark = seat.untested.on_timeout(asker)

    def __bool__(self) -> Literal[False]:
        if not self._was_tested:
            self._was_tested = True
            self._untested.on_tested(self._mark)
        return False

    def __eq__(self, other: object) -> bool:
        return not self and (other is False or isinstance(other, NoGrant))

    def __hash__(self) -> int:
        return hash(False)

    def __enter__(self) -> NoReturn:
        bool(self)
        raise timed_out(self._timeout)

    def __exit__(self, *exception: object) -> None:
        pass

    def __reduce__(self) -> tuple[Any, ...]:
        return bool, (bool(self),)

    def __repr__(self) -> str:
        return "NoGrant"


class _HandOver(_native.HandOver):
    def __get__(self, instance: object, owner: type | None = None) -> object:
        return self if instance is None else MethodType(self, instance)


def hands_over(lock: Method) -> Method:
    """Give its grant back if a signal's handler raises before the caller has that."""
    return cast(Method, update_wrapper(_HandOver(), lock))


def timed_out(timeout: float | None) -> LockTimeout:
    return LockTimeout(f"the lock was not granted within {timeout} s")
