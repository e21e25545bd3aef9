"""Sessions and nodes for asyncio. Each method is as in larch.Session or larch.Node.

Cancelling a task withdraws its lock wait. Any other request that was sent still takes effect.
"""

import asyncio
from collections.abc import AsyncIterator, Iterable
from contextlib import AbstractAsyncContextManager, AsyncContextDecorator, suppress
from functools import partial
from itertools import chain
from typing import Any, Literal, Self

from . import _native
from ._atomic import Atomic, BlockOpener
from ._base import DEFAULT_TIMEOUT, BaseNode, BaseSession, Names, Socket, as_ref, as_sum, as_text, walk_flags
from ._grant import Grant, LockCall
from ._inbox import answer, answer_to_read, until_ended, until_told
from ._placing import placed, placed_write
from ._scopes import DeferredOpener, SessionKey, block_of
from ._trees import batches, flatten, nest
from ._types import INCREMENT, KILL, SET, SET_EXTRACT, SET_PIECE, ZKILL
from ._types import Call, Number, Ref, Subscript, Tree, Value
from .errors import Error, Expired, LockTimeout

__all__ = ["Node", "Session", "connect"]


async def connect(socket: Socket = None, *, timeout: float | None = DEFAULT_TIMEOUT) -> "Session":
    session = Session(socket, timeout)
    await answer(session._handle.ping())
    return session


class AtomicContext(
    BlockOpener, _native.AsyncEnding, AsyncContextDecorator, AbstractAsyncContextManager[Atomic]
):
    async def __aenter__(self) -> Atomic:
        return self._begin()

    async def _finish(self, handle: _native.Session, error: BaseException | None) -> None:
        if error is None:
            with self._committing(handle) as commit:
                self._atomic.sums = await answer(commit)
        else:
            self._explain(error)


class DeferredContext(
    DeferredOpener, _native.AsyncEnding, AsyncContextDecorator, AbstractAsyncContextManager[None]
):
    async def __aenter__(self) -> None:
        self._begin()

    async def _finish(self, handle: _native.Session, error: BaseException | None) -> None:
        # These must not wait for a cluster that is away.
        if not isinstance(error, (asyncio.CancelledError, KeyboardInterrupt, GeneratorExit)):
            await answer(handle.barrier())


class Session(BaseSession, _native.AsyncEnding):
    @placed
    async def get(self, ref: Ref) -> bytes | None:
        return await answer_to_read(self._get(ref))

    @placed
    async def get_many(self, refs: Iterable[Ref]) -> list[bytes | None]:
        return [await answer(call) for call in [self._get(ref) for ref in refs]]

    @placed
    async def data(self, ref: Ref) -> int:
        return await answer_to_read(self._here().data(ref))

    @placed
    async def order(self, ref: Ref, reverse: bool = False) -> Subscript | None:
        return await answer_to_read(self._here().order(ref, reverse))

    @placed
    async def query(self, ref: Ref, reverse: bool = False) -> tuple[Subscript, ...] | None:
        return await answer_to_read(self._here().query(ref, reverse))

    @placed
    async def walk(
        self,
        ref: Ref = (),
        *,
        children: bool = False,
        reverse: bool = False,
        values: bool = True,
        after: Ref = (),
    ) -> AsyncIterator[tuple[tuple[Subscript, ...], Any]]:
        block = block_of(self._key)
        walk = self._here().walk(ref, after, walk_flags(children, reverse, values))
        more = True
        while more:
            if block is not None:
                block.open_handle()
            nodes, more = await answer(walk.next_page())
            for node in nodes:
                yield node

    @placed_write
    async def set(self, ref: Ref, value: Value) -> None:
        await answer(self._apply((SET, ref, value)))

    @placed_write
    async def set_piece(
        self, ref: Ref, value: Value, delimiter: Value, first: int, last: int | None = None
    ) -> None:
        await answer(self._apply((SET_PIECE, ref, value, delimiter, first, first if last is None else last)))

    @placed_write
    async def set_extract(self, ref: Ref, value: Value, first: int, last: int | None = None) -> None:
        await answer(self._apply((SET_EXTRACT, ref, value, b"", first, first if last is None else last)))

    @placed_write
    async def increment(self, ref: Ref, by: Value = 1) -> Number:
        total: Number = as_sum(await answer(self._apply((INCREMENT, ref, by))))
        return total

    @placed_write
    async def kill(self, ref: Ref) -> None:
        await answer(self._apply((KILL, ref)))

    @placed_write
    async def zkill(self, ref: Ref) -> None:
        await answer(self._apply((ZKILL, ref)))

    @placed_write
    async def merge(self, dst: Ref, src: Ref) -> None:
        await answer(self._merge(dst, src))

    def atomic(self) -> AtomicContext:
        return AtomicContext(self)

    def deferred(self, passing_reads: Iterable[str] = ()) -> DeferredContext:
        return DeferredContext(self)

    async def barrier(self) -> None:
        await answer(self._barrier())

    def lock(self, ref: Names, timeout: float | None = None, *, shared: bool = False) -> LockCall:
        names: Names = list(ref) if isinstance(ref, list) else ref
        wait = self._wait_for_lock(names, timeout, shared)
        return LockCall(wait, partial(self._give_back_into, names, shared), timeout)

    @placed
    async def _wait_for_lock(self, ref: Names, timeout: float | None, shared: bool) -> Grant | Literal[False]:
        calls: list[Call[tuple[int, bool]]] = []
        try:
            self._lock_into(calls, ref, timeout, shared)
            await until_told(calls[0])
            return Grant(*calls[0].result())
        except LockTimeout:
            return False
        except GeneratorExit:
            raise
        except BaseException as error:
            if not calls and isinstance(error, Exception):
                # The library never saw it, so a list that it refuses has to stop the calls behind.
                with suppress(Error):
                    await self._wait_for_lock([], 0, False)
            if not isinstance(error, Error):  # A cancellation, or whatever a signal's handler raises.
                for call in calls:
                    await self._withdraw(call, ref, shared)
            raise

    async def _withdraw(self, call: Call[tuple[int, bool]], ref: Names, shared: bool) -> None:
        self._handle.cancel(call)
        try:
            await until_ended(call)
        except asyncio.CancelledError:  # Again, with the outcome unknown, so the lease must settle it.
            self._handle.abandon()
            raise
        self._undo_lock(call, ref, shared)

    @placed
    async def unlock(self, ref: Names, *, shared: bool = False) -> None:
        await answer(self._unlock(ref, shared))

    @placed
    async def unlock_all(self) -> None:
        await answer(self._here().unlock_all())

    async def close(self) -> None:
        await self._finish(self._end(), None)

    async def __aenter__(self) -> Self:
        return self

    async def _finish(self, close: Call[None], error: BaseException | None) -> None:
        with suppress(Expired):
            await answer(close)

    def __getitem__(self, parts: Value | Ref) -> "Node":
        return Node(self, as_ref(parts))

    def __aiter__(self) -> AsyncIterator["Node"]:
        return Node(self, ()).children()

    __iter__ = None  # Else Python would count through __getitem__ for ever.


class Node(BaseNode[Session]):
    """Properties can't be assigned with `await`, so here they are methods."""

    __slots__ = ()

    @property
    def _key(self) -> SessionKey:
        return self._session._key

    @placed
    async def get(self) -> bytes | None:
        return await self._session.get(self._ref)

    @placed
    async def get_text(self) -> str | None:
        return as_text(await self.get())

    @placed_write
    async def set(self, value: Value) -> None:
        await self._session.set(self._ref, value)

    @placed
    async def exists(self) -> bool:
        """Whether the node has a value or descendants."""
        return await self._session.data(self._ref) != 0

    def __bool__(self) -> bool:
        raise TypeError("an asyncio node has no truth value: await node.exists()")

    @placed
    async def has_value(self) -> bool:
        return await self._session.data(self._ref) % 10 == 1

    @placed
    async def has_children(self) -> bool:
        return await self._session.data(self._ref) >= 10

    @placed_write
    async def increment(self, by: Value = 1) -> Number:
        return await self._session.increment(self._ref, by)

    @placed_write
    async def kill(self) -> None:
        await self._session.kill(self._ref)

    @placed_write
    async def merge(self, source: "Node") -> None:
        self._session._check_source(source._session)
        await self._session.merge(self._ref, source._ref)

    def lock(self, timeout: float | None = None, *, shared: bool = False) -> LockCall:
        return self._session.lock(self._ref, timeout, shared=shared)

    @placed
    async def children(self, reverse: bool = False) -> AsyncIterator["Node"]:
        async for ref, _ in self._session.walk(self._ref, children=True, reverse=reverse, values=False):
            yield Node(self._session, ref)

    @placed
    async def items(self, reverse: bool = False) -> AsyncIterator[tuple[Subscript, bytes | None]]:
        async for ref, value in self._session.walk(self._ref, children=True, reverse=reverse):
            yield ref[-1], value

    def walk(self, reverse: bool = False) -> AsyncIterator[tuple[tuple[Subscript, ...], bytes]]:
        return self._session.walk(self._ref, reverse=reverse)

    @placed
    async def to_dict(self) -> dict[Any, Any]:
        return nest(len(self._ref), [node async for node in self.walk()])

    @placed_write
    async def update(self, tree: Tree, *, atomic: bool = True) -> None:
        with self._session._writing():
            for batch in [flatten(self._ref, tree)] if atomic else batches(self._ref, tree):
                await answer(self._session._apply_together(batch))

    @placed_write
    async def replace(self, tree: Tree) -> None:
        await answer(self._session._apply_together(chain([(KILL, self._ref)], flatten(self._ref, tree))))

    def __aiter__(self) -> AsyncIterator["Node"]:
        return self.children()

    __iter__ = None
