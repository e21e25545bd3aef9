"""What `with db.atomic():` gathers."""

import sys
from collections.abc import Iterator
from contextlib import contextmanager

from . import _native
from ._frames import Generators
from ._scopes import BYPASSED, STRAYED, Block, Opener, block_of
from ._types import ABSENT, EQUALS, EXISTS, NO_VALUE, Call, Number, Ref, Value
from .errors import Error, Invalid


class PendingSum:
    """What an increment returns inside an atomic block. The sum is in the block's `sums` once it ends."""


class Atomic:
    """Writes that apply together, and the conditions under which they do."""

    def __init__(self, scope: Block) -> None:
        self.sums: list[Number] = []  # Of each increment, in order, once the block has ended.
        self._scope = scope

    def expect(self, ref: Ref, value: Value | None) -> None:
        """Require that the node had this value before the block, or with None that it had none."""
        self._require(NO_VALUE if value is None else EQUALS, ref, b"" if value is None else value)

    def expect_exists(self, ref: Ref, exists: bool = True) -> None:
        """Require that the node had a value or descendants, or with False that it had neither."""
        self._require(EXISTS if exists else ABSENT, ref, b"")

    def _require(self, test: int, ref: Ref, value: Value) -> None:
        handle = self._scope.open_handle()
        self._scope.begun = True
        with failing(self._scope):
            handle.atomic(((test, ref, value),), ()).result()


@contextmanager
def failing(block: Block | None) -> Iterator[None]:
    """An exception fails the block too, so that its other writes never apply without this one."""
    try:
        yield
    except Exception as error:
        if block is not None and block.refusal is None:
            block.refusal = error
        raise


class BlockOpener(Opener[Block]):
    def _begin(self) -> Atomic:
        if block_of(self._session._key):
            raise Invalid("atomic blocks don't nest")
        block = Block(self._session._key, self._session._handle.atomic_block(), Generators(sys._getframe(1)))
        atomic = Atomic(block)
        self._open(block)
        self._atomic = atomic
        return atomic

    @contextmanager
    def _committing(self, handle: _native.Session) -> Iterator[Call[list[Number]]]:
        block = self._scope
        if block.refusal is not None:
            kind = type(block.refusal) if isinstance(block.refusal, Invalid) else Invalid
            raise kind(f"a call of the atomic block was refused: {block.refusal}") from block.refusal
        if block.unstarted:
            raise Invalid("a call that was made in the atomic block was not awaited in it")
        block.completed = True
        try:
            yield handle.commit()
        except Error as error:
            self._explain(error)
            raise
        if block.bypassed:  # Then it had conditions at most, so it has stored nothing.
            raise Invalid(BYPASSED)

    def _explain(self, error: BaseException) -> None:
        if self._scope.bypassed:
            error.add_note(BYPASSED)
        if self._scope.strayed:
            error.add_note(STRAYED)
        if isinstance(error, GeneratorExit) and self._scope.has_writes and self._scope.refusal is None:
            # Python shows nobody a GeneratorExit, but it reports any other exception.
            raise Invalid("a generator or coroutine was closed in an atomic block, whose writes are dropped")
