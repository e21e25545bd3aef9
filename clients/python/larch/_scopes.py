"""Which handle a thread or task is using, inside `with db.atomic():` or `with db.deferred():`."""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

from . import _native

Scope = dict[_native.Session, _native.Session]


class Scopes:
    """The open scopes of one kind. Each thread and task has its own, though they share a session."""

    def __init__(self, name: str) -> None:
        # Each maps its session to its handle, until it ends. A task that was started inside keeps the tuple.
        self._open: ContextVar[tuple[Scope, ...]] = ContextVar(name, default=())

    def handle_on(self, session: _native.Session) -> _native.Session | None:
        for scope in self._open.get():
            if session in scope:
                return scope[session]
        return None

    @contextmanager
    def using(self, session: _native.Session, handle: _native.Session) -> Iterator[None]:
        scope = {session: handle}
        token = self._open.set((*self._open.get(), scope))
        try:
            yield
        finally:
            scope.clear()
            self._open.reset(token)


atomic_blocks = Scopes("larch_atomic")
deferred_scopes = Scopes("larch_deferred")
