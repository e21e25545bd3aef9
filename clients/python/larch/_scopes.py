"""Which handle a thread or task is using, inside `with db.atomic():` or `with db.deferred():`."""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Literal

from . import _native

Kind = Literal["atomic", "deferred"]
# One entry, until the scope ends. A task that was started inside it still has it in its context then.
Scope = dict[tuple[Kind, _native.Session], _native.Session]

# Innermost first. Each thread and task has its own, so sharing a session doesn't mix their writes.
open_scopes: ContextVar[tuple[Scope, ...]] = ContextVar("larch_scopes", default=())


def handle_in(kind: Kind, session: _native.Session) -> _native.Session | None:
    for scope in open_scopes.get():
        if handle := scope.get((kind, session)):
            return handle
    return None


@contextmanager
def using(kind: Kind, session: _native.Session, handle: _native.Session) -> Iterator[None]:
    scope: Scope = {(kind, session): handle}
    token = open_scopes.set((scope, *open_scopes.get()))
    try:
        yield
    finally:
        scope.clear()
        open_scopes.reset(token)
