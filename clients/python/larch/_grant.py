"""What a lock call returns, so that `with` can follow it."""

import itertools
import threading
import weakref
from collections.abc import Callable
from contextvars import ContextVar
from dataclasses import InitVar, dataclass
from functools import update_wrapper
from types import MethodType
from typing import Any, TypeVar, cast

from . import _native
from ._seat import Route, current_task
from ._types import Call, Names, milliseconds
from .errors import Error, LockTimeout

GiveBack = Callable[[list[Call[None]]], None]  # Makes the call, and puts it in the list.
Method = TypeVar("Method", bound=Callable[..., object])


_numbers = itertools.count(1)
_tasks: weakref.WeakKeyDictionary[object, int] = weakref.WeakKeyDictionary()
_job: ContextVar[tuple[threading.Thread | None, int]] = ContextVar("larch_job", default=(None, 0))


def current_holder() -> int:
    """The number of the running task, or else of the thread.

    `asyncio.to_thread` and web frameworks give each job a context of its own, and so it gets a number too.
    """
    if (task := current_task()) is not None:
        return _tasks.setdefault(task, next(_numbers))
    thread, number = _job.get()
    if thread is not threading.current_thread():
        _job.set((threading.current_thread(), number := next(_numbers)))
    return number


class LockRequest:
    """A signal's handler can raise between a call and the store of its result, but not in `map`."""

    def __init__(self, route: Route, names: Names, shared: bool, timeout: float | None) -> None:
        self.calls: list[Call[tuple[int, bool]]] = []  # Its one, once that is made.
        self.route = route
        self._names = names_of(names)
        self._shared = shared
        self._timeout = timeout
        self.holder = current_holder()

    def start(self, may_wait: bool) -> None:
        """`may_wait` is for another thread or task of this session."""
        self.seat = self.route.seat
        level = self.route.current()
        self._block = None if level is None else level.block
        lock = (self.seat.outside_blocks() if level is None else level.here()).lock
        arguments = self._names, self._shared, milliseconds(self._timeout), self.holder, may_wait
        self.calls.extend(itertools.starmap(lock, [arguments]))

    def grant(self, on_exit: GiveBack | None = None) -> "Grant":
        try:
            return Grant(*self.calls[0].result(), on_exit)
        except LockTimeout:
            raise LockTimeout(f"the lock was not granted within {self._timeout} s") from None

    def is_granted(self) -> bool:
        try:
            _, after_expiry = self.calls[0].result()
        except LockTimeout:
            return False
        if after_expiry:  # A boolean can't tell of that. Cancelling a grant only hands its warning on.
            self.seat.handle.cancel(self.calls[0])
        return True

    def give_back(self, calls: list[Call[None]]) -> None:
        give_back = self.seat.for_giving_back(self._block).give_back
        calls.extend(map(give_back, [self._names], [self._shared], self.calls, [self.holder]))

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


class _HandOver(_native.HandOver):
    def __get__(self, instance: object, owner: type | None = None) -> object:
        return self if instance is None else MethodType(self, instance)


def hands_over(lock: Method) -> Method:
    """Give its grant back if a signal's handler raises before the caller has that."""
    return cast(Method, update_wrapper(_HandOver(), lock))
