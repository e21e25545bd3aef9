"""What `with db.atomic():` gathers."""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

from . import _native
from ._types import ABSENT, EQUALS, EXISTS, NO_VALUE, Number, Ref, Value
from .errors import Invalid

# Innermost last. Each thread and task has its own, so sharing a session doesn't mix their writes.
open_blocks: ContextVar[tuple["Atomic", ...]] = ContextVar("larch_atomic", default=())


class PendingSum:
    """What an increment returns inside an atomic block. The sum is in the block's `sums` once it ends."""


class Atomic:
    """Writes that apply together, and the conditions under which they do."""

    def __init__(self, session: _native.Session) -> None:
        self.sums: list[Number] = []  # Of each increment, in order, once the block has ended.
        self._session: _native.Session | None = session  # None once it has ended.
        self._handle: _native.Session | None = session.atomic_block()

    def expect(self, ref: Ref, value: Value | None) -> None:
        """Require that the node had this value before the block, or with None that it had none."""
        self._require(NO_VALUE if value is None else EQUALS, ref, b"" if value is None else value)

    def expect_exists(self, ref: Ref, exists: bool = True) -> None:
        """Require that the node had a value or descendants, or with False that it had neither."""
        self._require(EXISTS if exists else ABSENT, ref, b"")

    def _require(self, test: int, ref: Ref, value: Value) -> None:
        if self._handle is None:
            raise Invalid("the atomic block has ended")
        self._handle.atomic(((test, ref, value),), ()).result()


def block_of(session: _native.Session) -> _native.Session | None:
    """The handle of the block that this thread or task has open on the session."""
    for block in open_blocks.get():
        if block._session is session:
            return block._handle
    return None


@contextmanager
def gathering(session: _native.Session) -> Iterator[tuple[Atomic, _native.Session]]:
    if block_of(session):
        raise Invalid("atomic blocks don't nest")
    block = Atomic(session)
    assert block._handle
    token = open_blocks.set((*open_blocks.get(), block))
    try:
        yield block, block._handle
    finally:
        # A task that was started inside the block still has it in its context.
        block._session = block._handle = None
        open_blocks.reset(token)
