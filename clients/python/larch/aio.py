"""Sessions and nodes for asyncio. Each method is as in larch.Session or larch.Node.

Cancelling a task withdraws its lock wait. Any other request that was sent still takes effect.
"""

import asyncio
import itertools
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine
from contextlib import AbstractAsyncContextManager, AsyncContextDecorator, suppress
from typing import Any, Self, TypeVar

from . import _native
from ._aio_calls import AsyncCalls, LockCall, Locking
from ._base import DEFAULT_TIMEOUT, BaseAtomic, BaseNode, BaseSession, Socket, as_ref, as_text, walk_flags
from ._inbox import answer, until_told
from ._openers import BlockOpener, DeferredOpener
from ._seat import Level
from ._trees import batches, flatten, nest
from ._types import KILL, Call, Number, Ref, Subscript, Tree, Value
from ._walks import AsyncWalk
from .errors import Expired

__all__ = ["Atomic", "Node", "Session", "connect"]

T = TypeVar("T")


async def connect(socket: Socket = None, *, timeout: float | None = DEFAULT_TIMEOUT) -> "Session":
    session = Session(socket, timeout)
    await answer(session._handle.ping())
    return session


class Node(BaseNode[AsyncCalls]):
    """Properties can't be assigned with `await`, so here they are methods."""

    __slots__ = ()

    async def get(self) -> bytes | None:
        return await self._session.get(self._ref)

    async def get_text(self) -> str | None:
        return as_text(await self.get())

    async def set(self, value: Value) -> None:
        await self._session.set(self._ref, value)

    async def exists(self) -> bool:
        """Whether the node has a value or descendants."""
        return await self._session.data(self._ref) != 0

    def __bool__(self) -> bool:
        raise TypeError("an asyncio node has no truth value: await node.exists()")

    async def has_value(self) -> bool:
        return await self._session.data(self._ref) % 10 == 1

    async def has_children(self) -> bool:
        return await self._session.data(self._ref) >= 10

    async def increment(self, by: Value = 1) -> Number:
        return await self._session.increment(self._ref, by)

    async def add(self, by: Value = 1) -> None:
        await self._session.add(self._ref, by)

    async def kill(self) -> None:
        await self._session.kill(self._ref)

    async def merge(self, source: "Node") -> None:
        self._session._check_source(source._session)
        await self._session.merge(self._ref, source._ref)

    def lock(self, timeout: float | None = None, *, shared: bool = False) -> LockCall:
        return self._session.lock(self._ref, timeout, shared=shared)

    def try_lock(self, timeout: float | None = 0, *, shared: bool = False) -> Locking[bool]:
        return self._session.try_lock(self._ref, timeout, shared=shared)

    def unlock(self, *, shared: bool = False) -> Coroutine[Any, Any, None]:
        return self._session.unlock(self._ref, shared=shared)

    def children(self, reverse: bool = False) -> AsyncIterator["Node"]:
        place = self._ref, (), walk_flags(children=True, reverse=reverse, values=False)
        return AsyncWalk(self._session._route, place, lambda node: Node(self._session, node[0]))

    def items(self, reverse: bool = False) -> AsyncIterator[tuple[Subscript, bytes | None]]:
        place = self._ref, (), walk_flags(children=True, reverse=reverse, values=True)
        return AsyncWalk(self._session._route, place, lambda node: (node[0][-1], node[1]))

    def walk(self, reverse: bool = False) -> AsyncIterator[tuple[tuple[Subscript, ...], bytes]]:
        return self._session.walk(self._ref, reverse=reverse)

    async def to_dict(self) -> dict[Any, Any]:
        return nest(len(self._ref), [node async for node in self.walk()])

    async def update(self, tree: Tree, *, atomic: bool = True) -> None:
        with self._session._writing():
            for batch in [flatten(self._ref, tree)] if atomic else batches(self._ref, tree):
                await answer(self._session._apply_together(batch))

    async def replace(self, tree: Tree) -> None:
        updates = itertools.chain([(KILL, self._ref)], flatten(self._ref, tree))
        await answer(self._session._apply_together(updates))

    def __aiter__(self) -> AsyncIterator["Node"]:
        return self.children()

    __iter__ = None


class _Root(AsyncCalls):
    def __getitem__(self, parts: Value | Ref) -> Node:
        return Node(self, as_ref(parts))

    def __aiter__(self) -> AsyncIterator[Node]:
        return Node(self, ()).children()

    __iter__ = None  # Else Python would count through __getitem__ for ever.


class Atomic(_Root, BaseAtomic):
    """An open block's handle. Its calls and nodes are in the block, whichever task runs them."""


class AtomicContext(
    BlockOpener, _native.AsyncEnding, AsyncContextDecorator, AbstractAsyncContextManager[Atomic]
):
    async def __aenter__(self) -> Atomic:
        level = self._prepare()
        block = Atomic(level)
        self._open(level)
        return block

    async def _finish(self, level: Level, error: BaseException | None) -> None:
        try:
            if not isinstance(error, GeneratorExit):
                # A task that the body has only just made must be refused, and not run once the block is over.
                await asyncio.sleep(0)
            self._raise_if_lost(level, error)
            if error is None:
                level.sums = await answer(self._commit(level))
        except BaseException:
            level.refuse_orphans()
            raise
        finally:
            level.undo()

    def _recreate_cm(self) -> "AtomicContext":
        """For contextlib, when this decorates a function."""
        return AtomicContext(self._seat)


class DeferredContext(
    DeferredOpener, _native.AsyncEnding, AsyncContextDecorator, AbstractAsyncContextManager[None]
):
    async def __aenter__(self) -> None:
        self._begin()

    async def _finish(self, handle: _native.Session, error: BaseException | None) -> None:
        # These must not wait for a cluster that is away.
        if not isinstance(error, (asyncio.CancelledError, KeyboardInterrupt, GeneratorExit)):
            await answer(handle.barrier())

    def _recreate_cm(self) -> "DeferredContext":
        return DeferredContext(self._seat)


class Session(_Root, BaseSession, _native.AsyncEnding):
    def atomic(self) -> AtomicContext:
        return AtomicContext(self._seat)

    async def transact(self, work: Callable[[Atomic], Awaitable[T]]) -> T:
        context = AtomicContext(self._seat, is_try=True)
        for tries in itertools.count(1):
            try:
                async with context as block:
                    result = await work(block)
                break
            except (Exception, SystemExit) as error:
                if context._check is not None and not context._check.ended(0):
                    await until_told(context._check)
                if not context._has_lost(error, tries):
                    raise
            await answer(context._retry())
            context = AtomicContext(self._seat, context._handle, is_try=True)
        return result

    def deferred(self) -> DeferredContext:
        return DeferredContext(self._seat)

    async def barrier(self) -> None:
        await answer(self._barrier())

    async def close(self) -> None:
        await self._finish(self._end(None), None)

    async def __aenter__(self) -> Self:
        return self

    async def _finish(self, close: Call[None], error: BaseException | None) -> None:
        with suppress(Expired):
            await answer(close)
        self._tell_of_dropped_block(error)
