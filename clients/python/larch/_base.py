"""What the blocking and the asyncio sessions share: everything but the waiting."""

import atexit
import functools
import math
import os
import time
import weakref
from collections.abc import Iterable
from contextlib import AbstractContextManager, suppress
from typing import Any, Generic, Literal, Self, TypeVar

from . import _native
from ._atomic import PendingSum, failing
from ._scopes import SessionKey, block_for_write, blocks_of, handle_in, open_scopes
from ._types import WALK_CHILDREN, WALK_NO_VALUES, WALK_REVERSE
from ._types import Call, Ref, Subscript, Update, Value
from .errors import Error, Invalid, Unavailable

Socket = str | os.PathLike[str] | None
Names = Ref | list[Ref]
State = Literal["opening", "live", "in_doubt", "expired", "closed"]

DEFAULT_TIMEOUT = 30.0
_STATES: tuple[State, ...] = ("opening", "live", "in_doubt", "expired", "closed")
_EXIT_WAIT = 1.0

_sessions: "weakref.WeakSet[BaseSession]" = weakref.WeakSet()


@functools.lru_cache(maxsize=16)
def _client(agents: bytes, folder: bytes) -> _native.Client:
    """Sessions on one socket share a connection, a thread and a cache. A relative path starts at `folder`."""
    return _native.open_client(agents)


def _place_of(agents: bytes) -> tuple[bytes, bytes]:
    """The arguments for `_client`."""
    parts = agents.split(b",")
    # A comma may be part of a name.
    paths = (b",".join(parts[first:end]) for end in range(1, len(parts) + 1) for first in range(end))
    if agents and not any(map(os.path.exists, paths)):
        raise Unavailable(f"there is no agent's socket at {os.fsdecode(agents)}")
    folder = b""
    if not all(map(os.path.isabs, parts)):
        with suppress(FileNotFoundError):
            folder = os.getcwdb()
    return agents, folder


def _sockets(agents: bytes, folder: bytes) -> set[bytes]:
    paths = (os.path.join(folder, part) for part in agents.split(b",") if part)
    return {os.path.realpath(path) for path in paths if os.path.exists(path)}


os.register_at_fork(after_in_child=_client.cache_clear)


@atexit.register
def _close_sessions() -> None:
    """Python may not destroy them at exit, and their locks would then last until their leases end."""
    deadline = time.monotonic() + _EXIT_WAIT
    for call in [session._end() for session in list(_sessions)]:
        call.ended(milliseconds(deadline - time.monotonic()))


def milliseconds(seconds: float | None) -> int:
    return -1 if seconds is None else math.ceil(min(max(seconds, 0), 1e9) * 1000)


def walk_flags(children: bool, reverse: bool, values: bool) -> int:
    return WALK_CHILDREN * bool(children) | WALK_REVERSE * bool(reverse) | WALK_NO_VALUES * (not values)


class BaseSession:
    def __init__(self, socket: Socket, timeout: float | None) -> None:
        agents = os.fsencode(os.environ.get("LARCH_AGENT", "") if socket is None else socket)
        self._place = _place_of(agents)
        self._handle = _client(*self._place).open_session(milliseconds(timeout))
        self._key = SessionKey()
        _sessions.add(self)

    @property
    def id(self) -> int:
        """The number that `larch sessions` shows."""
        return self._handle.id()

    @property
    def state(self) -> State:
        """While it is "in_doubt", the lease may have run out, and the locks with it."""
        return _STATES[self._handle.state()]

    def _here(self) -> _native.Session:
        """The handle for a read or an update: that of this thread's or task's scope, if it has one."""
        if not open_scopes.get():
            return self._handle
        return handle_in("atomic", self._key) or handle_in("deferred", self._key) or self._handle

    def _outside_blocks(self) -> _native.Session:
        """The handle for what no atomic block may hold back or refuse."""
        return handle_in("deferred", self._key) or self._handle

    def _barrier(self) -> Call[None]:
        return self._outside_blocks().barrier()

    def _writing(self) -> AbstractContextManager[None]:
        """For the conversion of a write's arguments, which can fail before the library sees the write."""
        return failing(block_for_write(self._key))

    def _get(self, ref: Ref) -> Call[bytes | None]:
        return self._here().get(ref)

    def _apply(self, update: Update) -> Call[Any]:
        if not (open_scopes.get() or self._key.blocks) or not block_for_write(self._key):
            return self._here().apply(update)
        with self._writing():
            return self._here().apply(update)

    def _apply_together(self, updates: Iterable[Update]) -> Call[Any]:
        with self._writing():
            return self._here().atomic((), tuple(updates))

    def _merge(self, dst: Ref, src: Ref) -> Call[None]:
        with self._writing():
            return self._here().merge(dst, src)

    def _check_source(self, source: "BaseSession") -> None:
        """Only the source's name is sent, and nothing tells whether two agents serve one cluster."""
        if source._place != self._place and not _sockets(*source._place) & _sockets(*self._place):
            with self._writing():
                raise Invalid("the source's session is on another agent: use `update(source.to_dict())`, "
                              "or within one cluster `db.merge(node.ref, source.ref)`")

    def _lock_into(self, calls: list[Call[tuple[int, bool]]], ref: Names, timeout: float | None,
                   shared: bool) -> None:
        """A signal's handler can raise between a call and the store of its result, but not in `map`."""
        calls.extend(map(self._here().lock, [_names(ref)], [shared], [milliseconds(timeout)]))

    def _unlock(self, ref: Names, shared: bool) -> Call[None]:
        return self._here().unlock(_names(ref), shared)

    def _giving_back(self) -> _native.Session:
        for block in blocks_of(self._key):
            block.note_unlock()
        return self._outside_blocks()

    def _give_back(self, ref: Names, shared: bool) -> Call[None]:
        return self._giving_back().give_back(_names(ref), shared)

    def _give_back_into(self, ref: Names, shared: bool, calls: list[Call[None]]) -> None:
        calls.extend(map(self._giving_back().give_back, [_names(ref)], [shared]))

    def _undo_lock(self, cancelled: Call[tuple[int, bool]], ref: Names, shared: bool) -> None:
        """Give back a lock that was granted before the cancellation reached it."""
        try:
            cancelled.result()
        except Error:
            return
        self._give_back(ref, shared)

    def _end(self) -> Call[None]:
        call = self._handle.close()
        # Only now, or it would be taken for a refusal of the last grant, and pass on that one's warning.
        self._handle.cancel_lock()
        return call


def _names(ref: Names) -> tuple[Ref, ...]:
    return tuple(ref) if isinstance(ref, list) else (ref,)


SessionT = TypeVar("SessionT", bound=BaseSession)


class BaseNode(Generic[SessionT]):
    __slots__ = ("_session", "_ref")

    def __init__(self, session: SessionT, ref: Ref) -> None:
        self._session = session
        self._ref = ref

    @property
    def ref(self) -> Ref:
        return self._ref

    @property
    def subscript(self) -> Subscript:
        """The last subscript, or the name if there is none."""
        return _native.canonical(self._ref)[-1]

    @property
    def parent(self) -> Self:
        return type(self)(self._session, self._ref[:-1])

    def __getitem__(self, subscripts: Value | Ref) -> Self:
        return type(self)(self._session, self._ref + as_ref(subscripts))

    def __eq__(self, other: object) -> bool:
        return isinstance(other, BaseNode) and _native.canonical(self._ref) == _native.canonical(other._ref)

    def __hash__(self) -> int:
        return hash(_native.canonical(self._ref))

    def __repr__(self) -> str:
        return f"Node{self._ref!r}"


def as_ref(parts: Value | Ref) -> Ref:
    return parts if isinstance(parts, tuple) else (parts,)


def as_sum(answer: Any) -> Any:
    return PendingSum() if answer is None else answer


def as_text(value: bytes | None) -> str | None:
    return None if value is None else value.decode("utf-8", "surrogateescape")
