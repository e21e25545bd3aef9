"""What the blocking and the asyncio sessions share: everything but the waiting."""

import os
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from typing import Any, Generic, Literal, Self, TypeVar

from . import _native
from ._exits import close_at_exit, kept_clients
from ._seat import ABANDONED, Level, Route, Seat
from ._types import ABSENT, EQUALS, EXISTS, NO_VALUE, WALK_CHILDREN, WALK_NO_VALUES, WALK_REVERSE
from ._types import Call, Condition, Number, Ref, Subscript, Update, Value, milliseconds
from .errors import Invalid, LimitExceeded, Unavailable

Socket = str | os.PathLike[str] | None
State = Literal["opening", "live", "in_doubt", "expired", "closed"]

DEFAULT_TIMEOUT = 30.0
_STATES: tuple[State, ...] = ("opening", "live", "in_doubt", "expired", "closed")


def _client(agents: bytes, folder: bytes) -> _native.Client:
    """Sessions on one socket share a connection, a thread and a cache. A relative path starts at `folder`."""
    client = dict(kept_clients).get((agents, folder))
    if client is None:
        client = _native.open_client(agents)
        kept_clients.append(((agents, folder), client))
    return client


def _client_for(agents: bytes) -> _native.Client:
    paths = agents.split(b",")
    if agents and not any(map(os.path.exists, paths)):
        raise Unavailable(f"there is no agent's socket at {os.fsdecode(agents)}")
    folder = b""
    if not all(map(os.path.isabs, paths)):
        with suppress(FileNotFoundError):
            folder = os.getcwdb()
    return _client(agents, folder)


def walk_flags(children: bool, reverse: bool, values: bool) -> int:
    return WALK_CHILDREN * bool(children) | WALK_REVERSE * bool(reverse) | WALK_NO_VALUES * (not values)


class BaseCalls:
    """Of a session, or of a block's handle."""

    _route: Route

    def _apply(self, update: Update) -> Call[Any]:
        try:
            return self._route.here().apply(update)
        except Exception as error:
            self._route.fail(error)
            raise

    def _add(self, ref: Ref, by: Value) -> Call[None]:
        with self._writing():
            return self._route.here().add(ref, by)

    def _apply_together(self, updates: Iterable[Update], *conditions: Condition) -> Call[Any]:
        with self._writing():
            all_updates = tuple(updates)
            return self._route.here().atomic(conditions, all_updates)

    def _merge(self, dst: Ref, src: Ref) -> Call[None]:
        with self._writing():
            return self._route.here().merge(dst, src)

    def _check_source(self, source: "BaseCalls") -> None:
        """Only the source's name is sent."""
        with self._writing():
            if source._route.seat.handle.cluster() != self._route.seat.handle.cluster():
                raise Invalid("the source is in another cluster: use `update(source.to_dict())`")

    @contextmanager
    def _writing(self) -> Iterator[None]:
        """A write can fail before the library sees it, and that has to fail its block too."""
        try:
            yield
        except Exception as error:
            self._route.fail(error)
            raise


class BaseAtomic(BaseCalls):
    def __init__(self, level: Level) -> None:
        self._route = self._level = level

    @property
    def sums(self) -> list[Number]:
        """Of each increment, in order, once the outermost block has committed."""
        return self._level.sums

    def expect(self, ref: Ref, value: Value | None) -> None:
        """Require that the node had this value before the block, or with None that it had none."""
        self._require((NO_VALUE, ref, b"") if value is None else (EQUALS, ref, value))

    def expect_exists(self, ref: Ref, exists: bool = True) -> None:
        """Require that the node had a value or descendants, or with False that it had neither."""
        self._require((EXISTS if exists else ABSENT, ref, b""))

    def _require(self, condition: Condition) -> None:
        """It never waits, as that would hold up a loop. If the library refuses it later, the commit fails."""
        call = self._apply_together((), condition)
        if call.ended(0):
            call.result()


class BaseSession(BaseCalls):
    def __init__(self, socket: Socket, timeout: float | None) -> None:
        agents = os.fsencode(os.environ.get("LARCH_AGENT", "") if socket is None else socket)
        self._handle = _client_for(agents).open_session(milliseconds(timeout))
        self._route = self._seat = Seat(self._handle)
        close_at_exit(self._seat)

    @property
    def id(self) -> int:
        """The number that `larch sessions` shows."""
        return self._handle.id()

    @property
    def state(self) -> State:
        """While it is "in_doubt", the lease may have run out, and the locks with it."""
        return _STATES[self._handle.state()]

    def set_label(self, label: Value) -> None:
        """Tell operators whom the session works for, from its next call on. It never waits."""
        if not self._handle.set_label(label):
            raise LimitExceeded("a label has at most 64 bytes")

    def _barrier(self) -> Call[None]:
        self._seat.refuse_in_block("a barrier")
        return self._seat.outside_blocks().barrier()

    def _end(self, error: BaseException | None) -> Call[None]:
        return self._seat.close()

    def _tell_of_dropped_block(self, error: BaseException | None) -> None:
        if self._seat.has_dropped_block():
            if error is None:
                raise Invalid(ABANDONED)
            error.add_note(ABANDONED)


SessionT = TypeVar("SessionT", bound=BaseCalls)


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


def as_text(value: bytes | None) -> str | None:
    return None if value is None else value.decode("utf-8", "surrogateescape")
