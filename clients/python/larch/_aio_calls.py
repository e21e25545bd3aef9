"""The asyncio calls, which a session and a block's handle both have."""

import asyncio
from collections.abc import AsyncIterator, Coroutine, Generator, Iterable
from contextlib import suppress
from typing import Any

from . import _native
from ._askers import Asker
from ._base import BaseCalls, walk_flags
from ._grant import Grant, LockRequest, NoGrant, names_of, timed_out
from ._inbox import answer, until_told
from ._types import INCREMENT, KILL, SET, SET_EXTRACT, SET_PIECE, ZKILL
from ._types import Call, Names, Number, Ref, Subscript, Value
from ._walks import AsyncWalk
from .errors import Error, LockTimeout


class LockCall(_native.AsyncEnding, Coroutine[Any, Any, Grant | NoGrant]):
    """An asyncio lock call. Await it, or hold the lock for a body with `async with`."""

    def __init__(self, request: LockRequest, timeout: float | None) -> None:
        self._call = _wait_for_lock(request, timeout, Asker.current())
        self._request = request
        self._unlocks: list[Call[None]] = []
        self._timeout = timeout

    async def __aenter__(self) -> Grant:
        grant = await self._call
        if not grant:
            raise timed_out(self._timeout)
        return grant

    def _end(self, error: BaseException | None) -> Call[None]:
        if not self._unlocks:
            self._request.give_back(self._unlocks)
        return self._unlocks[0]

    async def _finish(self, unlock: Call[None], error: BaseException | None) -> None:
        await answer(unlock)

    def __bool__(self) -> bool:
        raise TypeError("an asyncio lock call has no truth value: await it, or use `async with`")

    def __await__(self) -> Generator[Any, None, Grant | NoGrant]:
        return self._call.__await__()

    def send(self, value: Any, /) -> Any:
        return self._call.send(value)

    def throw(self, *exception: Any) -> Any:
        return self._call.throw(*exception)

    def close(self) -> None:
        self._call.close()


async def _wait_for_lock(request: LockRequest, timeout: float | None, asker: Asker | None) -> Grant | NoGrant:
    try:
        request.start(timeout)
        await until_told(request.calls[0])
        return Grant(*request.calls[0].result())
    except LockTimeout:
        return NoGrant(request.seat, timeout, asker or Asker.current())
    except GeneratorExit:
        raise
    except BaseException as error:
        if not request.calls and isinstance(error, Exception):
            # The library never saw it, so a list that it refuses has to stop the calls behind.
            with suppress(Error):
                refused = request.route.here().lock((), False, 0)
                await until_told(refused)
                refused.result()
        if request.calls and not isinstance(error, Error):  # A cancellation, or a signal's exception.
            await _withdraw(request)
        raise


async def _withdraw(request: LockRequest) -> None:
    call = request.calls[0]
    request.seat.handle.cancel(call)
    try:
        if not call.ended(0):
            await until_told(call)
    except asyncio.CancelledError:  # Again, with the outcome unknown, so the lease must settle it.
        request.seat.handle.abandon()
        raise
    request.undo()


class AsyncCalls(BaseCalls):
    async def get(self, ref: Ref) -> bytes | None:
        return await answer(self._route.here().get(ref))

    async def get_many(self, refs: Iterable[Ref]) -> list[bytes | None]:
        return [await answer(call) for call in [self._route.here().get(ref) for ref in refs]]

    async def data(self, ref: Ref) -> int:
        return await answer(self._route.here().data(ref))

    async def order(self, ref: Ref, reverse: bool = False) -> Subscript | None:
        return await answer(self._route.here().order(ref, reverse))

    async def query(self, ref: Ref, reverse: bool = False) -> tuple[Subscript, ...] | None:
        return await answer(self._route.here().query(ref, reverse))

    def walk(
        self,
        ref: Ref = (),
        *,
        children: bool = False,
        reverse: bool = False,
        values: bool = True,
        after: Ref = (),
    ) -> AsyncIterator[tuple[tuple[Subscript, ...], Any]]:
        return AsyncWalk(self._route, (ref, after, walk_flags(children, reverse, values)), lambda node: node)

    async def set(self, ref: Ref, value: Value) -> None:
        await answer(self._apply((SET, ref, value)))

    async def set_piece(
        self, ref: Ref, value: Value, delimiter: Value, first: int, last: int | None = None
    ) -> None:
        await answer(self._apply((SET_PIECE, ref, value, delimiter, first, first if last is None else last)))

    async def set_extract(self, ref: Ref, value: Value, first: int, last: int | None = None) -> None:
        await answer(self._apply((SET_EXTRACT, ref, value, b"", first, first if last is None else last)))

    async def increment(self, ref: Ref, by: Value = 1) -> Number:
        total: Number = await answer(self._apply((INCREMENT, ref, by)))
        return total

    async def add(self, ref: Ref, by: Value = 1) -> None:
        await answer(self._add(ref, by))

    async def kill(self, ref: Ref) -> None:
        await answer(self._apply((KILL, ref)))

    async def zkill(self, ref: Ref) -> None:
        await answer(self._apply((ZKILL, ref)))

    async def merge(self, dst: Ref, src: Ref) -> None:
        await answer(self._merge(dst, src))

    def lock(self, ref: Names, timeout: float | None = None, *, shared: bool = False) -> LockCall:
        return LockCall(LockRequest(self._route, ref, shared), timeout)

    async def unlock(self, ref: Names, *, shared: bool = False) -> None:
        await answer(self._route.for_locking().unlock(names_of(ref), shared))

    async def unlock_all(self) -> None:
        await answer(self._route.for_locking().unlock_all())
