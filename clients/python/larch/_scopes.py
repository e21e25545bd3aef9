"""Which handle a thread or task is using, inside `with db.atomic():` or `with db.deferred():`."""

import threading
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Literal

from . import _native
from ._tasks import Team, current_task
from .errors import Invalid

Kind = Literal["atomic", "deferred"]


class Scope:
    """Tasks and `asyncio.to_thread` copy the context that holds this, so it says itself whom it covers."""

    def __init__(self, kind: Kind, session: _native.Session, handle: _native.Session) -> None:
        self.kind = kind
        self.session: _native.Session | None = session  # Both are None once it has ended.
        self.handle: _native.Session | None = handle
        self.refusal: Exception | None = None  # Of a write that never reached the library.
        self._thread = threading.get_ident()
        task = current_task()
        self._team = Team(task) if kind == "atomic" and task is not None else None  # Else the whole thread.

    def covers_caller(self) -> bool:
        if self._thread != threading.get_ident():
            return False
        covered = self._team is None or self._team.has(current_task())
        if covered is None:
            self.refusal = Invalid(
                "this task was started in an atomic block that may not be waiting for it: "
                "await it there with gather() or wait_for(), or start it before the block")
            raise self.refusal
        return covered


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
