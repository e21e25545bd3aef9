"""The feed of changes. docs/changes.md has the rules."""

import os
from typing import Literal, NamedTuple, Self

from . import _native
from ._base import DEFAULT_TIMEOUT, Socket, as_ref
from ._types import Ref, Subscript, Value, milliseconds
from .errors import Invalid


class Change(NamedTuple):
    op: Literal["set", "kill", "zkill"]
    ref: tuple[Subscript, ...]
    value: bytes | None
    position: str
    transaction: str
    last: bool  # Of those of its transaction that this feed gives.
    time: float  # As time.time().
    session: int


class Feed:
    """An iterator of changes, for one thread at a time. It can go on after Unavailable."""

    def __init__(self, handle: _native.Feed) -> None:
        self._handle = handle

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Change:
        change = self.poll(None)
        if change is None:
            raise StopIteration
        return change

    def poll(self, timeout: float | None) -> Change | None:
        """The next change, or None at the end, or after so many seconds."""
        fields = self._handle.next(milliseconds(timeout))
        return None if fields is None else Change(*fields)

    @property
    def position(self) -> str | None:
        """From where another feed would give the rest. It moves on while other subtrees change."""
        return self._handle.position() or None


def changes(*refs: Value | Ref, after: str | None = None, follow: bool = False, socket: Socket = None,
            timeout: float | None = DEFAULT_TIMEOUT) -> Feed:
    """The committed changes to these subtrees, or to every global, in order.

    `after` is a position, or "now", or None for the oldest that is kept. Unless it follows, it ends with the
    writes that were acknowledged before this call. It raises ViewLost if the changes are gone for good.
    """
    if after == "":
        raise Invalid("the position is empty")
    agents = os.fsencode(os.environ.get("LARCH_AGENT", "") if socket is None else socket)
    roots = tuple(map(as_ref, refs))
    return Feed(_native.open_feed(agents, roots, after or "", follow, milliseconds(timeout)))
