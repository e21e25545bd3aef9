"""Which handle a thread or task is using, inside `with db.atomic():` or `with db.deferred():`."""

import threading
import weakref
from contextvars import ContextVar
from typing import TYPE_CHECKING, Generic, Literal, NoReturn, Self, TypeVar, cast

from . import _native
from ._frames import Generators
from ._tasks import Task, current_task, has_returned, may_be_part_of
from .errors import Invalid

if TYPE_CHECKING:
    from ._base import BaseSession

Kind = Literal["atomic", "deferred"]

_REMEDY = "await the coroutine directly, or start it outside the block or with `context=Context()`"
BYPASSED = f"another task that began in the atomic block has made calls outside it, which stand: {_REMEDY}"
STRAYED = "the block was entered by another task or thread than ends it, and covers only the one that entered"


class SessionKey:
    """Stands for a session, which a task that outlives a scope must not keep open."""

    def __init__(self) -> None:
        # Those of tasks, while they are open. Weak, or a task that was dropped would keep its locks.
        self.blocks: set[weakref.ref[Block]] = set()


class Scope:
    """Tasks and `asyncio.to_thread` copy the context that holds this, so it says itself whom it covers."""

    def __init__(self, kind: Kind, session: SessionKey, handle: _native.Session) -> None:
        self.kind = kind
        self.session = session
        self.handle: _native.Session | None = handle  # None once it has ended.
        self._thread = threading.get_ident()
        self._opener: weakref.ref[object] | None = None

    def open(self, opener: object) -> None:
        """It also ends if `opener` is dropped, as by an `ExitStack` that is interrupted."""
        self._opener = weakref.ref(opener, lambda _: self.end())
        open_scopes.set((self, *open_scopes.get()))

    def end(self) -> None:
        self.handle = None
        open_scopes.set(tuple([scope for scope in open_scopes.get() if scope is not self]))
        self._opener = None

    def covers_caller(self) -> bool:
        return self.handle is not None and self._thread == threading.get_ident()


class Block(Scope):
    """An atomic block. It has the calls that its own task makes, or with no task its own thread.

    Nothing tells whether a task that began in it was meant to be part of it. So the two never both go ahead.
    """

    def __init__(self, session: SessionKey, handle: _native.Session, generators: Generators) -> None:
        super().__init__("atomic", session, handle)
        self.refusal: Exception | None = None  # Of a call that never reached the library.
        self.completed = False  # It came to its end, and went on to commit.
        self.begun = False  # It has a call or a condition.
        self.has_writes = False
        self.bypassed = False  # Before that, a task that began in it made a call outside it.
        self.strayed = False  # It ended in a context that never held it.
        self.unstarted = 0  # Its calls that nothing has awaited yet.
        self.runners: list[Task | None] = []  # The tasks that are running one of its calls.
        self._task = current_task()
        self._generators: Generators | None = generators

    def open(self, opener: object) -> None:
        if self._task is not None:
            self.session.blocks.add(weakref.ref(self, self.session.blocks.discard))
        super().open(opener)

    def covers_caller(self) -> bool:
        task = current_task()
        if task in self.runners:
            return self.handle is not None or self._refuse("the atomic block that made this call has ended")
        if self.handle is None and self.completed:
            return False
        if self._thread != threading.get_ident():
            self._refuse("an atomic block can't have the calls of a thread that it starts: "
                         "put the whole block in that thread, or give the thread its own session")
        if self._task is None or task is self._task:
            if self.bypassed and self.handle is not None:
                self._refuse(BYPASSED)
            self.begun = True
            return self.handle is not None
        if self.begun or self.handle is None or (task is not None and may_be_part_of(task, self._task)):
            self._refuse("an atomic block can't have the calls of a coroutine that runs as another task: "
                         + _REMEDY)
        self.bypassed = True
        return False

    def open_handle(self) -> _native.Session:
        """The library learns only of a commit, and would go on showing the writes of a block that failed."""
        if self.handle is None:
            raise Invalid("the atomic block has ended")
        return self.handle

    def refuse_if_yielded(self) -> None:
        """A caller that leaves its loop early would drop the block, and see no exception."""
        if self._generators is not None and self._generators.have_yielded() and self.is_own():
            self._refuse("a generator has yielded inside an atomic block, which can't have its caller's "
                         "writes: yield after the block, or make the generator a context manager")

    def refuse_if_handed_on(self) -> None:
        """A task that returns with the block open entered it for another, and nothing tells for which."""
        if self.handle is not None and self._task is not None and has_returned(self._task):
            self._refuse("an atomic block of this session was entered by another task, which has returned: "
                         "enter a block in the task that makes its calls")

    def end(self) -> None:
        if self.handle is not None and self not in open_scopes.get():
            self.refusal, self.strayed = Invalid(STRAYED), True
        self.session.blocks.discard(weakref.ref(self))
        self._generators = None
        super().end()

    def is_own(self) -> bool:
        return self._thread == threading.get_ident() and self._task in (None, current_task())

    def note_unlock(self) -> None:
        """The end of a lock's `with` can't be refused, so writes that would apply after it must be."""
        if self.handle is not None and self.refusal is None:
            self.refusal = Invalid("a lock's `with` ended inside the block: put the block inside that `with`")

    def _refuse(self, reason: str) -> NoReturn:
        error = Invalid(reason)
        if self.handle is not None and self.refusal is None:
            self.refusal = error
        raise error


# Innermost first.
open_scopes: ContextVar[tuple[Scope, ...]] = ContextVar("larch_scopes", default=())


def blocks_of(session: SessionKey) -> list[Block]:
    """Those that the caller is in, or was started in."""
    return [each for each in open_scopes.get() if isinstance(each, Block) and each.session is session]


def block_of(session: SessionKey) -> Block | None:
    """Raises Invalid if the caller is neither surely in a block nor surely outside it."""
    return next((block for block in blocks_of(session) if block.covers_caller()), None)


def block_for_write(session: SessionKey) -> Block | None:
    """Also raises Invalid if the write may be meant for another's block, or not for the one that it is in."""
    if own := block_of(session):
        own.refuse_if_yielded()
        own.has_writes = True
        return own
    for each in tuple(session.blocks):
        if block := each():
            block.refuse_if_handed_on()
    return None


def handle_in(kind: Kind, session: SessionKey) -> _native.Session | None:
    for scope in open_scopes.get():
        if scope.session is session and scope.kind == kind and scope.covers_caller():
            return scope.handle
    return None


ScopeT = TypeVar("ScopeT", bound=Scope)


class Opener(Generic[ScopeT]):
    """What follows `with`, but for the waiting. A signal's handler may raise at any step of it."""

    _scope: ScopeT

    def __init__(self, session: "BaseSession") -> None:
        self._session = session

    def _open(self, scope: ScopeT) -> None:
        """The caller must call nothing after this, or an interrupt there would leave the scope open."""
        if hasattr(self, "_scope"):
            raise Invalid(f"each `with` needs its own call of {scope.kind}()")
        self._scope = scope
        self._handle = cast(_native.Session, scope.handle)
        try:
            scope.open(self)
        except BaseException:
            scope.end()
            raise

    def _end(self) -> _native.Session:
        self._scope.end()
        return self._handle

    def _recreate_cm(self) -> Self:
        """For contextlib, when this decorates a function."""
        return type(self)(self._session)


class DeferredOpener(Opener[Scope]):
    def _begin(self) -> None:
        self._open(Scope("deferred", self._session._key, self._session._handle.deferring()))
