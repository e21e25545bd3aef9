"""What `with db.atomic():` gathers."""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

from . import _native
from ._hooks import encode
from ._types import ABSENT, EQUALS, EXISTS, INCREMENT, KILL, NO_VALUE, SET, ZKILL
from ._types import Call, Condition, Number, Ref, Update, Value
from .errors import Invalid

T = TypeVar("T")

# Innermost last. Each thread and task has its own, so sharing a session doesn't mix their writes.
open_blocks: ContextVar[tuple["Atomic", ...]] = ContextVar("larch_atomic", default=())


@dataclass
class _Known(Generic[T]):
    """A call that needs no request."""

    answer: T

    def result(self) -> T:
        return self.answer

    def ended(self, timeout_ms: int, /) -> bool:
        return True

    def ready(self) -> bool:
        return True


class PendingSum:
    """What an increment returns inside an atomic block. The sum is in the block's `sums` once it ends."""


class Atomic:
    """Writes that apply together, and the conditions under which they do."""

    def __init__(self, handle: _native.Session) -> None:
        self.sums: list[Number] = []  # Of each increment, in order, once the block has ended.
        self._handle: _native.Session | None = handle  # None once it has ended.
        self._conditions: list[Condition] = []
        self._reads: dict[Ref, Call[bytes | None]] = {}
        self._updates: list[Update] = []

    def expect(self, ref: Ref, value: Value | None) -> None:
        """Require that the node has this value, or with None that it has none."""
        self._conditions.append(_holds(_native.canonical(ref), value))

    def expect_exists(self, ref: Ref, exists: bool = True) -> None:
        """Require that the node has a value or descendants, or with False that it has neither."""
        self._conditions.append((EXISTS if exists else ABSENT, _native.canonical(ref), b""))

    def _get(self, handle: _native.Session, ref: Ref) -> Call[bytes | None]:
        ref = _native.canonical(ref)
        for kind, written, *rest in reversed(self._updates):
            if written == (ref[: len(written)] if kind == KILL else ref):
                if kind not in (SET, KILL, ZKILL):
                    raise Invalid("the node's new value is not known until the atomic block ends")
                return _Known(rest[0] if kind == SET else None)
        if ref not in self._reads:
            self._reads[ref] = handle.get(ref)
        return self._reads[ref]

    def _apply(self, update: Update) -> Call[Any]:
        kind, ref, *rest = update
        self._updates.append((kind, _native.canonical(ref), *map(encode, rest[:2]), *rest[2:]))
        return _Known(PendingSum() if kind == INCREMENT else None)

    def _commit(self, handle: _native.Session) -> Call[list[Number]]:
        unchanged = [_holds(ref, read.result()) for ref, read in self._reads.items()]
        return handle.atomic((*self._conditions, *unchanged), tuple(self._updates))


def _holds(ref: Ref, value: Value | None) -> Condition:
    return (NO_VALUE, ref, b"") if value is None else (EQUALS, ref, encode(value))


def block_of(handle: _native.Session) -> Atomic | None:
    """The block that this thread or task has open on the session."""
    for block in open_blocks.get():
        if block._handle is handle:
            return block
    return None


@contextmanager
def gathering(handle: _native.Session) -> Iterator[Atomic]:
    if block_of(handle):
        raise Invalid("atomic blocks don't nest")
    block = Atomic(handle)
    token = open_blocks.set((*open_blocks.get(), block))
    try:
        yield block
    finally:
        block._handle = None  # A task that was started inside the block still has it in its context.
        open_blocks.reset(token)
