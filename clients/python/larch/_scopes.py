"""Which handle a thread or task is using, inside `with db.atomic():` or `with db.deferred():`."""

import asyncio
import functools
import inspect
import threading
from collections.abc import Callable, Coroutine, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any, Literal, TypeVar

from . import _native

Kind = Literal["atomic", "deferred"]
T = TypeVar("T")


def _current_task() -> object:
    loop = asyncio._get_running_loop()
    return None if loop is None else asyncio.current_task(loop)


class Scope:
    """Tasks and `asyncio.to_thread` copy the context that holds this, so it says itself whom it covers."""

    def __init__(self, kind: Kind, session: _native.Session, handle: _native.Session) -> None:
        self.kind = kind
        self.session: _native.Session | None = session  # Both are None once it has ended.
        self.handle: _native.Session | None = handle
        self.refusal: Exception | None = None  # Of a write that never reached the library.
        self._thread = threading.get_ident()
        task = _current_task()
        self.tasks = [task] if kind == "atomic" and task is not None else None  # None for the whole thread.

    def covers_caller(self) -> bool:
        return self._thread == threading.get_ident() and (self.tasks is None or _current_task() in self.tasks)


# Innermost first.
open_scopes: ContextVar[tuple[Scope, ...]] = ContextVar("larch_scopes", default=())


def scope_of(kind: Kind, session: _native.Session) -> Scope | None:
    for scope in open_scopes.get():
        if scope.session is session and scope.kind == kind and scope.covers_caller():
            return scope
    return None


def handle_in(kind: Kind, session: _native.Session) -> _native.Session | None:
    scope = scope_of(kind, session)
    return None if scope is None else scope.handle


@contextmanager
def using(kind: Kind, session: _native.Session, handle: _native.Session) -> Iterator[Scope]:
    scope = Scope(kind, session, handle)
    token = open_scopes.set((scope, *open_scopes.get()))
    try:
        yield scope
    finally:
        scope.session = scope.handle = None
        open_scopes.reset(token)


def in_callers_blocks(cls: type[T]) -> type[T]:
    """A call of a coroutine method is in its caller's atomic blocks, though `gather` runs it as a task."""
    for name, method in list(vars(cls).items()):
        if inspect.iscoroutinefunction(method) and not name.startswith("_"):
            setattr(cls, name, _keeping_blocks(method))
    return cls


def _keeping_blocks(method: Callable[..., Coroutine[Any, Any, T]]) -> Callable[..., Coroutine[Any, Any, T]]:
    async def joined(blocks: list[list[object]], args: Any, options: Any) -> T:
        task = _current_task()
        for tasks in blocks:
            tasks.append(task)
        try:
            return await method(*args, **options)
        finally:
            for tasks in blocks:
                tasks.remove(task)

    @functools.wraps(method)
    def call(*args: Any, **options: Any) -> Coroutine[Any, Any, T]:
        scopes = open_scopes.get()
        if scopes and (blocks := [scope.tasks for scope in scopes if scope.tasks and scope.covers_caller()]):
            return joined(blocks, args, options)
        return method(*args, **options)

    return call
