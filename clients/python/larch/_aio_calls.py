"""The asyncio calls, which a session and a block's handle both have."""

import asyncio
import inspect
from collections.abc import AsyncIterator, Callable, Coroutine, Generator, Iterable
from contextlib import suppress
from typing import Any, TypeVar

from . import _native
from ._base import BaseCalls, walk_flags
from ._grant import Grant, LockRequest, names_of
from ._holders import current_holder
from ._inbox import answer, until_told
from ._types import INCREMENT, KILL, SET, SET_EXTRACT, SET_PIECE, ZKILL
from ._types import Call, Holder, Names, Number, Ref, Subscript, Value
from ._walks import AsyncWalk
from .errors import Error

T = TypeVar("T")


class HoldersCall(Coroutine[Any, Any, T]):
    """It is made for the task that awaits it. One that runs as a task of its own stays its maker's."""

    def __init__(self, call: Coroutine[Any, Any, T], asker: "LockRequest | Unlocker") -> None:
        self._call = call
        self._asker = asker

    def __await__(self) -> Generator[Any, None, T]:
        if inspect.getcoroutinestate(self._call) == inspect.CORO_CREATED:
            self._asker.holder = current_holder()
        return self._call.__await__()

    def send(self, value: Any, /) -> Any:
        return self._call.send(value)

    def throw(self, *exception: Any) -> Any:
        return self._call.throw(*exception)

    def close(self) -> None:
        self._call.close()


class Unlocker:
    def __init__(self, start: Callable[[Holder], Call[None]]) -> None:
        self._start = start
        self.holder = current_holder()

    def call(self) -> HoldersCall[None]:
        return HoldersCall(self.unlock(), self)

    async def unlock(self) -> None:
        await answer(self._start((self.holder, self.holder == current_holder(), False)))


class Locking(HoldersCall[T]):
    """An asyncio lock call. Unlike a plain coroutine, it isn't true if its `await` is forgotten."""

    def __init__(self, request: LockRequest, outcome: Callable[[], T]) -> None:
        super().__init__(_wait_for_lock(request, outcome), request)
        self._request = request

    def __bool__(self) -> bool:
        raise TypeError("an asyncio lock call has no truth value: await it")


class LockCall(_native.AsyncEnding, Locking[Grant]):
    """Await it, or hold the lock for a body with `async with`."""

    def __init__(self, request: LockRequest) -> None:
        super().__init__(request, request.grant)
        self._unlocks: list[Call[None]] = []

    async def __aenter__(self) -> Grant:
        self._request.is_scope = True
        return await self

    def _end(self, error: BaseException | None) -> Call[None]:
        if not self._unlocks:
            self._request.give_back(self._unlocks)
        return self._unlocks[0]

    async def _finish(self, unlock: Call[None], error: BaseException | None) -> None:
        await answer(unlock)


async def _wait_for_lock(request: LockRequest, outcome: Callable[[], T]) -> T:
    try:
        # In a task of its own, as under `gather`, it may have calls behind it that would pass it meanwhile.
        request.start(may_wait=request.holder == current_holder())
        await until_told(request.calls[0])
        return outcome()
    except GeneratorExit:
        raise
    except BaseException as error:
        if not request.calls and isinstance(error, Exception):
            # The library never saw it, so a list that it refuses has to stop the calls behind.
            with suppress(Error):
                refused = request.route.here().lock((), False, 0, (request.holder, False, False))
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
    except asyncio.CancelledError:  # As anyio does at every wait. The library can finish by itself.
        request.seat.handle.drop_lock(call)
        if call.ended(0):
            request.undo()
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
        return LockCall(LockRequest(self._route, ref, shared, timeout))

    def try_lock(self, ref: Names, timeout: float | None = 0, *, shared: bool = False) -> Locking[bool]:
        request = LockRequest(self._route, ref, shared, timeout)
        return Locking(request, request.is_granted)

    def unlock(self, ref: Names, *, shared: bool = False) -> Coroutine[Any, Any, None]:
        return Unlocker(lambda holder: self._route.here().unlock(names_of(ref), shared, holder)).call()

    def unlock_all(self) -> Coroutine[Any, Any, None]:
        return Unlocker(lambda holder: self._route.here().unlock_all(holder)).call()
